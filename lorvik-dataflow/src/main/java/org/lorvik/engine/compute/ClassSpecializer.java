package org.lorvik.engine.compute;

import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodHandles;
import java.util.Objects;

/**
 * Defines private copies of a class. The JIT compiler profiles each copy separately and treats its
 * class data as a constant, so one source file gives a monomorphic loop per program or combiner.
 */
final class ClassSpecializer {
  private ClassSpecializer() {}

  /** Returns an instance of a new copy of {@code template}, which must have no lambdas. */
  static <T> T createCopy(Class<T> type, Class<? extends T> template, Object classData) {
    try (InputStream input = template.getResourceAsStream(template.getSimpleName() + ".class")) {
      byte[] bytes = Objects.requireNonNull(input).readAllBytes();
      Class<?> copy =
          MethodHandles.lookup()
              .defineHiddenClassWithClassData(bytes, classData, true)
              .lookupClass();
      return type.cast(copy.getDeclaredConstructor().newInstance());
    } catch (IOException | ReflectiveOperationException exception) {
      throw new LinkageError("cannot copy " + template, exception);
    }
  }

  /** Returns one copy of {@code template} per class, which is unloaded with that class. */
  static <T> ClassValue<T> createCopyPerClass(Class<T> type, Class<? extends T> template) {
    return new ClassValue<>() {
      @Override
      protected T computeValue(Class<?> key) {
        return createCopy(type, template, key.getName());
      }
    };
  }

  /** Returns the class data of the copy that {@code lookup} belongs to. */
  static <T> T getClassData(MethodHandles.Lookup lookup, Class<T> type) {
    try {
      return MethodHandles.classData(lookup, "_", type);
    } catch (IllegalAccessException exception) {
      throw new LinkageError("cannot read the class data of " + lookup, exception);
    }
  }
}
