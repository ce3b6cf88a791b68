package org.lorvik.engine.program;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.invoke.CallSite;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.MutableCallSite;
import java.net.URL;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.Enumeration;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import java.util.jar.JarEntry;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lorvik.api.VertexProgram;
import org.lorvik.engine.job.InterruptibleThreads;

/**
 * Loads a user's jar. The jar sees the JDK and the vertex program API, but none of the engine's
 * libraries, so it can bundle other versions of them.
 */
public final class JarClassLoader extends ClassLoader implements Closeable {
  private static final String API_PREFIX = VertexProgram.class.getPackageName() + ".";

  private final VerifiedJar jar;
  private final InterruptibleThreads threads = new InterruptibleThreads();
  private final MutableCallSite loopCheck =
      new MutableCallSite(MethodHandles.empty(MethodType.methodType(void.class)));

  /** Reads the jar from an unlinked copy in {@code jarDirectory}. */
  public JarClassLoader(InputStream content, Path jarDirectory) throws IOException {
    this(content, jarDirectory, _ -> {});
  }

  /** {@code onDamage} runs before a read of a damaged copy throws, since the jar may catch that. */
  public JarClassLoader(InputStream content, Path jarDirectory, Consumer<IOException> onDamage)
      throws IOException {
    super(ClassLoader.getPlatformClassLoader());
    jar = LocalJars.openCopy(content, jarDirectory, onDamage);
  }

  /** Returns the innermost frame of the jar on one thread's stack. */
  Optional<String> findRunningCall() {
    return threads.listThreads().stream()
        .flatMap(thread -> Arrays.stream(thread.getStackTrace()))
        .filter(frame -> frame.getClassLoaderName() == null && frame.getModuleName() == null)
        .map(StackTraceElement::toString)
        .findFirst();
  }

  /** Returns the engine's threads that are running the jar's code. */
  InterruptibleThreads getThreads() {
    return threads;
  }

  VerifiedJar getJar() {
    return jar;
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
    JarEntry entry = jar.findEntry(name.replace('.', '/') + ".class");
    if (entry == null) {
      throw new ClassNotFoundException(name);
    }
    byte[] bytes;
    try (InputStream input = jar.openEntry(entry)) {
      bytes = LoopChecks.insertChecks(input.readAllBytes());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    } catch (IllegalArgumentException exception) {
      throw new ClassFormatError(name + ": " + exception.getMessage());
    }
    return defineClass(name, bytes, 0, bytes.length);
  }

  @Override
  public @Nullable InputStream getResourceAsStream(String name) {
    JarEntry entry = jar.findEntry(name);
    try {
      return entry == null ? super.getResourceAsStream(name) : jar.openEntry(entry);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  protected @Nullable URL findResource(String name) {
    JarEntry entry = jar.findEntry(name);
    return entry == null ? null : new JarEntryHandler(jar).createUrl(entry.getName());
  }

  @Override
  protected Enumeration<URL> findResources(String name) {
    return Collections.enumeration(Stream.ofNullable(findResource(name)).toList());
  }

  @Override
  public void close() throws IOException {
    jar.close();
  }
}
