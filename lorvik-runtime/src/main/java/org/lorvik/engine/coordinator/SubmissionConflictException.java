package org.lorvik.engine.coordinator;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.lorvik.engine.proto.JobSpec;

/** A submission has the key of an existing job, but another specification. */
public final class SubmissionConflictException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public SubmissionConflictException(String jobId, JobSpec existing, JobSpec submitted) {
    super(
        "submission_key '%s' belongs to job %s, which differs in %s; use a new key for a new job"
            .formatted(
                submitted.getSubmissionKey(),
                jobId,
                String.join(", ", listDifferentFields(existing, submitted))));
  }

  /** Returns the dotted paths of the fields whose values differ. */
  private static List<String> listDifferentFields(Message first, Message second) {
    List<String> paths = new ArrayList<>();
    for (FieldDescriptor field : first.getDescriptorForType().getFields()) {
      if (first.getField(field) instanceof Message child
          && first.hasField(field)
          && second.hasField(field)) {
        listDifferentFields(child, (Message) second.getField(field))
            .forEach(path -> paths.add(field.getName() + "." + path));
      } else if (!getComparableValue(first, field).equals(getComparableValue(second, field))) {
        paths.add(field.getName());
      }
    }
    return paths;
  }

  /** Reflection returns a map as a list of entries, whose order is irrelevant. */
  private static Object getComparableValue(Message message, FieldDescriptor field) {
    Object value = message.getField(field);
    return field.isMapField() ? Set.copyOf((List<?>) value) : value;
  }
}
