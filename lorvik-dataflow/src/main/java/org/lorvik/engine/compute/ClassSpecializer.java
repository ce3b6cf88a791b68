package org.lorvik.engine.compute;

import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.util.Objects;

/**
 * Defines private copies of a class. The JIT compiler profiles each copy separately and treats its
 * class data as a constant, so one source file gives a monomorphic loop per program or combiner.
 */
public final class ClassSpecializer {
  private ClassSpecializer() {}

  /**
   * Returns an instance of a new copy of {@code template}, which must have no lambdas and be in the
   * package of {@code lookup}.
   */
  public static <T> T createCopy(
      MethodHandles.Lookup lookup, Class<T> type, Class<? extends T> template, Object classData) {
    try (InputStream input = template.getResourceAsStream(template.getSimpleName() + ".class")) {
      byte[] bytes = Objects.requireNonNull(input).readAllBytes();
      MethodHandles.Lookup copy = lookup.defineHiddenClassWithClassData(bytes, classData, true);
      Constructor<?> constructor = copy.lookupClass().getDeclaredConstructor();
      constructor.setAccessible(true);
      return type.cast(constructor.newInstance());
    } catch (IOException | ReflectiveOperationException exception) {
      throw new LinkageError("cannot copy " + template, exception);
    }
  }

  /** Returns one copy of {@code template} per class, which is unloaded with that class. */
  public static <T> ClassValue<T> createCopyPerClass(
      MethodHandles.Lookup lookup, Class<T> type, Class<? extends T> template) {
    return new ClassValue<>() {
      @Override
      protected T computeValue(Class<?> key) {
        return createCopy(lookup, type, template, key.getName());
      }
    };
  }

  /** Returns the class data of the copy that {@code lookup} belongs to. */
  public static <T> T getClassData(MethodHandles.Lookup lookup, Class<T> type) {
    try {
      return MethodHandles.classData(lookup, "_", type);
    } catch (IllegalAccessException exception) {
      throw new LinkageError("cannot read the class data of " + lookup, exception);
    }
  }
}
