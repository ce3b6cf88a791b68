package org.lorvik.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.Strictness;
import com.google.gson.stream.JsonReader;
import com.google.gson.stream.JsonToken;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import javax.net.ssl.SNIHostName;
import org.jspecify.annotations.Nullable;
import org.lorvik.client.tls.HttpTls;

/**
 * A cluster's addresses and credentials, stored as JSON.
 *
 * @param id identifies the cluster's directories also after a change of the secret. If it is null,
 *     coordinators derive it from the secret.
 * @param storage the location of the cluster's durable storage
 * @param tls whether connections are encrypted
 * @param plainFrames exempts the connections between workers from {@code tls}
 */
public record ClusterFile(
    int formatVersion,
    @Nullable String id,
    String secret,
    String storage,
    List<Coordinator> coordinators,
    boolean tls,
    boolean plainFrames) {
  public static final int FORMAT_VERSION = 1;
  public static final int MAX_PORT = 65_535;

  /** The file's name inside a cluster directory. */
  public static final String FILE_NAME = "cluster.json";

  private static final List<String> BOOLEAN_FIELDS = List.of("tls", "plain_frames");
  private static final List<String> CLUSTER_FIELDS =
      List.of("format_version", "id", "secret", "storage", "coordinators", "tls", "plain_frames");
  private static final List<String> COORDINATOR_FIELDS =
      List.of("id", "host", "worker_port", "raft_port", "http_port");

  /** One coordinator's listening addresses. */
  public record Coordinator(String id, String host, int workerPort, int raftPort, int httpPort) {
    public Coordinator {
      Objects.requireNonNull(id, "a coordinator has no id");
      Objects.requireNonNull(host, "a coordinator has no host");
      for (int port : new int[] {workerPort, raftPort, httpPort}) {
        if (port < 1 || port > MAX_PORT) {
          throw new IllegalArgumentException(
              "the ports of coordinator %s must be from 1 to %d, but one is %d"
                  .formatted(id, MAX_PORT, port));
        }
      }
    }
  }

  public ClusterFile {
    if (formatVersion != FORMAT_VERSION) {
      throw new IllegalArgumentException(
          "format_version must be " + FORMAT_VERSION + ", but is " + formatVersion);
    }
    if (id != null && !id.matches("[0-9a-f]{16}")) {
      throw new IllegalArgumentException("id must have 16 lower-case hexadecimal digits");
    }
    Objects.requireNonNull(storage, "storage is missing");
    coordinators = List.copyOf(Objects.requireNonNull(coordinators, "coordinators is missing"));
    if (Objects.requireNonNull(secret, "secret is missing").isBlank() || coordinators.isEmpty()) {
      throw new IllegalArgumentException("secret and coordinators must not be empty");
    }
    if (tls) {
      for (Coordinator coordinator : coordinators) {
        Optional<String> error = findTlsHostError(coordinator.host());
        if (error.isPresent()) {
          throw new IllegalArgumentException(error.get());
        }
      }
    }
  }

  /** Creates a cluster file without an id, in which {@code tls} applies to every connection. */
  public ClusterFile(
      int formatVersion,
      String secret,
      String storage,
      List<Coordinator> coordinators,
      boolean tls) {
    this(formatVersion, null, secret, storage, coordinators, tls, false);
  }

  /** The JDK's server rejects such a name in SNI, and its client in a certificate. */
  public static Optional<String> findTlsHostError(String host) {
    try {
      if (!host.contains(":")) {
        var _ = new SNIHostName(host);
      }
      return Optional.empty();
    } catch (IllegalArgumentException exception) {
      return Optional.of(
          "TLS cannot use the host name '%s'; use an IP address, or a name of letters, digits and inner hyphens without a trailing dot"
              .formatted(host));
    }
  }

  public ClusterFile withCoordinators(List<Coordinator> newCoordinators) {
    return new ClusterFile(formatVersion, id, secret, storage, newCoordinators, tls, plainFrames);
  }

  /** Reads a cluster file, or the one inside a cluster directory. */
  public static ClusterFile readFile(Path path) {
    Path file = Files.isDirectory(path) ? path.resolve(FILE_NAME) : path;
    try {
      String text = Files.readString(file);
      ClusterFile cluster =
          Objects.requireNonNull(Json.GSON.fromJson(text, ClusterFile.class), "the file is empty");
      checkFields(text);
      return cluster;
    } catch (NoSuchFileException exception) {
      throw new LorvikException("no cluster at " + path + ": " + file + " is missing", exception);
    } catch (IOException exception) {
      throw new LorvikException("cannot read cluster file " + file + ": " + exception, exception);
    } catch (RuntimeException exception) {
      // Gson's message for a failed constructor lists the arguments, which include the secret.
      Throwable cause = Objects.requireNonNullElse(exception.getCause(), exception);
      String detail = String.valueOf(cause.getMessage()).lines().findFirst().orElse("");
      throw new LorvikException("invalid cluster file " + file + ": " + detail);
    }
  }

  /**
   * Gson skips unknown fields, keeps the last duplicate and reads "yes" as false, which would
   * disable TLS.
   */
  private static void checkFields(String text) throws IOException {
    try (var reader = new JsonReader(new StringReader(text))) {
      reader.setStrictness(Strictness.LENIENT);
      checkObject(reader, CLUSTER_FIELDS);
    }
  }

  private static void checkObject(JsonReader reader, List<String> knownNames) throws IOException {
    Set<String> names = new HashSet<>();
    reader.beginObject();
    while (reader.hasNext()) {
      String name = reader.nextName();
      String path = reader.getPath().substring("$.".length());
      if (!names.add(name)) {
        throw new IllegalArgumentException("the field " + path + " is repeated");
      } else if (!knownNames.contains(name)) {
        throw new IllegalArgumentException("the field " + path + " is unknown");
      } else if (BOOLEAN_FIELDS.contains(name) && reader.peek() != JsonToken.BOOLEAN) {
        throw new IllegalArgumentException(name + " must be true or false, without quotes");
      }
      if (name.equals("coordinators")) {
        reader.beginArray();
        while (reader.hasNext()) {
          checkObject(reader, COORDINATOR_FIELDS);
        }
        reader.endArray();
      } else {
        reader.skipValue();
      }
    }
    reader.endObject();
  }

  /** Returns the HTTP API's bearer token, which does not reveal {@code secret}. */
  public static String deriveToken(String secret) {
    return Sha256.computeHex(("lorvik-http:" + secret).getBytes(UTF_8));
  }

  /** Returns the bearer token that allows only GET requests, for the dashboard and monitoring. */
  public static String deriveReadToken(String secret) {
    return Sha256.computeHex(("lorvik-http-read:" + secret).getBytes(UTF_8));
  }

  /** Returns the scheme, host and port of a coordinator's HTTP API. */
  public String getUrl(Coordinator coordinator) {
    String host = coordinator.host();
    boolean needsBrackets = host.contains(":") && !host.startsWith("[");
    return (tls ? "https://" : "http://")
        + (needsBrackets ? "[" + host + "]" : host)
        + ":"
        + coordinator.httpPort();
  }

  /** Returns the certificate and context that the HTTP API uses if {@link #tls} is set. */
  public HttpTls deriveHttpTls() {
    return HttpTls.deriveTls(secret, coordinators.stream().map(Coordinator::host).toList());
  }

  @Override
  public String toString() {
    return "ClusterFile[storage=" + storage + ", coordinators=" + coordinators + "]";
  }
}
