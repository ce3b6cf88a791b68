package org.lorvik.engine.program;

import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.CallSite;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.MutableCallSite;
import java.net.URL;
import java.util.Collections;
import java.util.Enumeration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipInputStream;
import org.jspecify.annotations.Nullable;
import org.lorvik.api.VertexProgram;
import org.lorvik.engine.job.JobFailedException;

/**
 * Loads a user's jar from memory. The jar sees the JDK and the vertex program API, but none of the
 * engine's libraries, so it can bundle other versions of them.
 */
public final class JarClassLoader extends ClassLoader {
  private static final String API_PREFIX = VertexProgram.class.getPackageName() + ".";

  private final Map<String, byte[]> entries = new HashMap<>();
  private final MutableCallSite loopCheck =
      new MutableCallSite(MethodHandles.empty(MethodType.methodType(void.class)));

  public JarClassLoader(byte[] jar) throws IOException {
    super(ClassLoader.getPlatformClassLoader());
    try (ZipInputStream input = new ZipInputStream(new ByteArrayInputStream(jar))) {
      for (ZipEntry entry = input.getNextEntry(); entry != null; entry = input.getNextEntry()) {
        entries.put(entry.getName(), input.readAllBytes());
      }
    } catch (ZipException | EOFException exception) {
      throw new JobFailedException("the jar is damaged: " + exception.getMessage(), exception);
    }
  }

  CallSite getLoopCheck() {
    return loopCheck;
  }

  /** Makes every loop of the jar, running or future, throw CancellationException. */
  void abortLoops(String reason) {
    MethodHandle thrower;
    try {
      thrower =
          MethodHandles.lookup()
              .findStatic(
                  JarClassLoader.class,
                  "throwCancellation",
                  MethodType.methodType(void.class, String.class));
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("cannot find throwCancellation", exception);
    }
    loopCheck.setTarget(thrower.bindTo(reason));
  }

  static void throwCancellation(String reason) {
    throw new CancellationException(reason);
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    if (name.startsWith(API_PREFIX) || name.equals(LoopChecks.class.getName())) {
      return Class.forName(name, false, JarClassLoader.class.getClassLoader());
    }
    byte[] bytes = entries.get(name.replace('.', '/') + ".class");
    if (bytes == null) {
      throw new ClassNotFoundException(name);
    }
    try {
      bytes = LoopChecks.insertChecks(bytes);
    } catch (IllegalArgumentException exception) {
      throw new ClassFormatError(name + ": " + exception.getMessage());
    }
    return defineClass(name, bytes, 0, bytes.length);
  }

  @Override
  public @Nullable InputStream getResourceAsStream(String name) {
    byte[] bytes = entries.get(name);
    return bytes == null ? super.getResourceAsStream(name) : new ByteArrayInputStream(bytes);
  }

  @Override
  protected @Nullable URL findResource(String name) {
    byte[] bytes = entries.get(name);
    return bytes == null ? null : new JarEntryHandler(bytes).createUrl(name);
  }

  @Override
  protected Enumeration<URL> findResources(String name) {
    return Collections.enumeration(Stream.ofNullable(findResource(name)).toList());
  }
}
