package org.lorvik.engine.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumDescriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.networknt.schema.JsonSchemaFactory;
import com.networknt.schema.SpecVersion;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.lorvik.client.ClusterFile;
import org.lorvik.client.Sha256;
import org.lorvik.engine.proto.JobEvent;
import org.lorvik.engine.proto.JobSpec;
import org.lorvik.engine.proto.JobState;
import org.lorvik.engine.proto.JobStatus;
import org.lorvik.engine.proto.WorkerStatus;

/** Checks docs/openapi.yaml against the server's routes, its responses and the JobSpec message. */
final class OpenApiTest {
  private static final String TOKEN = ClusterFile.deriveToken(FakeCoordinators.SECRET);

  /** The id of a job, of a worker and of the empty jar. */
  private static final String ID = Sha256.computeHex(new byte[0]);

  record Operation(String method, String path) {}

  @AutoClose private final FakeCoordinators coordinators = new FakeCoordinators();
  @AutoClose private final HttpClient httpClient = HttpClient.newHttpClient();
  private final JsonNode description = readDescription();

  OpenApiTest() throws IOException {}

  static List<Operation> listOperations() throws IOException {
    List<Operation> operations = new ArrayList<>();
    for (var path : readDescription().path("paths").properties()) {
      for (var method : path.getValue().properties()) {
        operations.add(new Operation(method.getKey().toUpperCase(Locale.ROOT), path.getKey()));
      }
    }
    return operations;
  }

  @Test
  void describesEveryRoute() throws IOException {
    assertThat(listOperations())
        .filteredOn(operation -> operation.path().startsWith("/api/v1/"))
        .map(operation -> operation.method() + operation.path().replace("/api/v1/", " "))
        .containsExactlyInAnyOrderElementsOf(coordinators.servers.getFirst().listRoutes());
  }

  @Test
  void describesEveryJobFieldAndState() {
    assertDescribesMessage(description.at("/components/schemas/JobSpec"), JobSpec.getDescriptor());
    assertDescribesEnum(description.at("/components/schemas/JobState"), JobState.getDescriptor());
  }

  @ParameterizedTest
  @MethodSource("listOperations")
  void describesResponses(Operation operation) throws Exception {
    addSampleState();
    JsonNode node =
        description
            .path("paths")
            .path(operation.path())
            .path(operation.method().toLowerCase(Locale.ROOT));
    JsonNode request = node.at("/requestBody/content/application~1json");
    String body = "";
    if (!request.isMissingNode()) {
      assertMatchesSchema(request.path("example"), request.path("schema"));
      body = request.path("example").toString();
    }
    boolean isPublic = node.has("security");
    if (!isPublic) {
      assertResponse(sendRequest(operation, body, "wrong"), 401, node.at("/responses/default"));
    }
    assertResponse(
        sendRequest(operation, body, isPublic ? "wrong" : TOKEN), 200, node.at("/responses/200"));
  }

  @Test
  void describesProbesWithoutLeader() throws Exception {
    coordinators.leaderIndex = -1;
    assertResponse(
        sendRequest(new Operation("GET", "/healthz"), "", "wrong"),
        200,
        description.at("/paths/~1healthz/get/responses/200"));
    assertResponse(
        sendRequest(new Operation("GET", "/readyz"), "", "wrong"),
        503,
        description.at("/paths/~1readyz/get/responses/503"));
  }

  /** Adds jobs, workers and events of each type, once with default values and once with all set. */
  private void addSampleState() {
    coordinators.putJob(JobStatus.newBuilder().setCheckpointSuperstep(-1).build());
    coordinators.putJob((JobStatus) populateMessage(JobStatus.newBuilder()));
    coordinators.workers.add(WorkerStatus.getDefaultInstance());
    coordinators.workers.add((WorkerStatus) populateMessage(WorkerStatus.newBuilder()));
    for (FieldDescriptor type : JobEvent.getDescriptor().getOneofs().getFirst().getFields()) {
      JobEvent.Builder event = JobEvent.newBuilder();
      Message.Builder payload = event.newBuilderForField(type);
      coordinators.appendEvent(event.setField(type, payload.build()).build());
      coordinators.appendEvent(event.setField(type, populateMessage(payload)).build());
    }
  }

  private static Message populateMessage(Message.Builder builder) {
    for (FieldDescriptor field : builder.getDescriptorForType().getFields()) {
      Object value =
          switch (field.getJavaType()) {
            case MESSAGE -> populateMessage(builder.newBuilderForField(field));
            case STRING -> ID;
            case BOOLEAN -> true;
            case INT -> 1;
            case LONG -> 1L;
            case DOUBLE -> 1.5;
            case FLOAT -> 1.5f;
            case ENUM -> field.getEnumType().getValues().getFirst();
            case BYTE_STRING -> field.getDefaultValue();
          };
      if (field.isRepeated()) {
        builder.addRepeatedField(field, value);
      } else {
        builder.setField(field, value);
      }
    }
    return builder.build();
  }

  private void assertDescribesMessage(JsonNode schema, Descriptor message) {
    assertThat(schema.path("properties").fieldNames())
        .toIterable()
        .as("the properties of %s in docs/openapi.yaml", message.getName())
        .containsExactlyInAnyOrderElementsOf(
            message.getFields().stream().map(FieldDescriptor::getName).toList());
    for (FieldDescriptor field : message.getFields()) {
      JsonNode property = resolveReference(schema.path("properties").path(field.getName()));
      if (field.isMapField()) {
        assertDescribesValue(
            property.path("additionalProperties"), field.getMessageType().findFieldByName("value"));
      } else {
        assertDescribesValue(field.isRepeated() ? property.path("items") : property, field);
      }
    }
  }

  private void assertDescribesValue(JsonNode node, FieldDescriptor field) {
    JsonNode schema = resolveReference(node);
    String expectedType =
        switch (field.getJavaType()) {
          case MESSAGE -> {
            assertDescribesMessage(schema, field.getMessageType());
            yield "object";
          }
          case ENUM -> {
            assertDescribesEnum(schema, field.getEnumType());
            yield "string";
          }
          case STRING, BYTE_STRING -> "string";
          case BOOLEAN -> "boolean";
          case INT, LONG -> "integer";
          case DOUBLE, FLOAT -> "number";
        };
    assertThat(schema.path("type").asText()).as(field.getFullName()).isEqualTo(expectedType);
  }

  private static void assertDescribesEnum(JsonNode schema, EnumDescriptor type) {
    assertThat(schema.path("enum"))
        .map(JsonNode::textValue)
        .as("the values of %s in docs/openapi.yaml", type.getName())
        .containsExactlyInAnyOrderElementsOf(
            type.getValues().stream().map(EnumValueDescriptor::getName).toList());
  }

  private void assertResponse(HttpResponse<String> response, int expectedStatus, JsonNode node)
      throws IOException {
    assertThat(response.statusCode()).as(response.body()).isEqualTo(expectedStatus);
    String mediaType = response.headers().firstValue("Content-Type").orElseThrow().split(";", 2)[0];
    assertMatchesSchema(
        mediaType.equals("application/json")
            ? new ObjectMapper().readTree(response.body())
            : new TextNode(response.body()),
        resolveReference(node).required("content").required(mediaType).required("schema"));
  }

  private void assertMatchesSchema(JsonNode document, JsonNode schema) {
    ObjectNode root = schema.deepCopy();
    root.set("components", description.path("components"));
    assertThat(
            JsonSchemaFactory.getInstance(SpecVersion.VersionFlag.V202012)
                .getSchema(root)
                .validate(document))
        .as("violations of docs/openapi.yaml in %s", document)
        .isEmpty();
  }

  private JsonNode resolveReference(JsonNode node) {
    return node.has("$ref")
        ? description.requiredAt(node.path("$ref").asText().substring(1))
        : node;
  }

  /** Forbids undescribed properties, which the published file allows for later versions. */
  private static JsonNode readDescription() throws IOException {
    JsonNode root = new YAMLMapper().readTree(new File("../docs/openapi.yaml"));
    root.findParents("properties")
        .forEach(schema -> ((ObjectNode) schema).put("additionalProperties", false));
    return root;
  }

  private HttpResponse<String> sendRequest(Operation operation, String body, String token)
      throws Exception {
    String url = coordinators.cluster.getUrl(coordinators.cluster.coordinators().getFirst());
    return httpClient.send(
        HttpRequest.newBuilder(URI.create(url + operation.path().replace("{id}", ID)))
            .method(operation.method(), HttpRequest.BodyPublishers.ofString(body))
            .header("Authorization", "Bearer " + token)
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }
}
