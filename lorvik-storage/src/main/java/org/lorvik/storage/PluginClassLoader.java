package org.lorvik.storage;

import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Loads the S3 and HDFS backends and their libraries apart from the application's class path, so
 * that a process that uses neither opens none of their jars.
 */
final class PluginClassLoader extends URLClassLoader {
  private static final String DIRECTORY_PROPERTY = "lorvik.plugins";
  private static final String STORAGE_PACKAGE = Storage.class.getPackageName();

  static {
    registerAsParallelCapable();
  }

  /** One per process, since the libraries have static state and threads. */
  private static volatile @Nullable PluginClassLoader instance;

  private PluginClassLoader(List<URL> classPath) {
    super("lorvik-plugins", classPath.toArray(URL[]::new), getPlatformClassLoader());
  }

  /** Instantiates a backend; {@code className} is relative to this package. */
  static synchronized Storage createBackend(String className) throws IOException {
    if (instance == null) {
      // The logging backend reads its configuration through the first caller's context class
      // loader.
      LoggerFactory.getILoggerFactory();
      instance = new PluginClassLoader(listClassPath());
    }
    PluginClassLoader loader = instance;
    return callWithContextLoader(() -> loader.instantiateBackend(className));
  }

  /**
   * The libraries find resources and service providers through the context class loader, also long
   * after their start: Hadoop loads its erasure codecs on the first read that needs one.
   */
  static <T> T callWithContextLoader(StorageExceptions.BackendCall<T> call) throws IOException {
    Thread thread = Thread.currentThread();
    ClassLoader previousLoader = thread.getContextClassLoader();
    thread.setContextClassLoader(instance == null ? previousLoader : instance);
    try {
      return call.call();
    } finally {
      thread.setContextClassLoader(previousLoader);
    }
  }

  private Storage instantiateBackend(String className) throws IOException {
    try {
      return loadClass(STORAGE_PACKAGE + "." + className)
          .asSubclass(Storage.class)
          .getConstructor()
          .newInstance();
    } catch (ReflectiveOperationException | LinkageError exception) {
      throw new RejectedRequestException(
          exception.getCause() == null ? exception : exception.getCause());
    }
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    boolean isShared =
        name.startsWith("org.slf4j.")
            || (name.startsWith(STORAGE_PACKAGE)
                && name.lastIndexOf('.') == STORAGE_PACKAGE.length());
    return isShared
        ? Storage.class.getClassLoader().loadClass(name)
        : super.loadClass(name, resolve);
  }

  /** A class from the AOT cache has the code source of the training run, even after a move. */
  private static URL findStorageCode() throws IOException {
    String name = Storage.class.getName().replace('.', '/') + ".class";
    String resource = Objects.requireNonNull(Storage.class.getResource("/" + name)).toString();
    String root = resource.substring(0, resource.length() - name.length());
    return URI.create(root.replaceFirst("^jar:(.*)!/$", "$1")).toURL();
  }

  private static List<URL> listClassPath() throws IOException {
    URL storageCode = findStorageCode();
    Path directory;
    try {
      Path defaultDirectory = Path.of(storageCode.toURI()).resolveSibling("plugins");
      directory = Path.of(System.getProperty(DIRECTORY_PROPERTY, defaultDirectory.toString()));
    } catch (URISyntaxException exception) {
      throw new IOException(exception);
    }
    if (!Files.isDirectory(directory)) {
      throw new PermanentStorageException(
          "the directory of S3 and HDFS client jars, %s, is missing; set the system property %s"
              .formatted(directory, DIRECTORY_PROPERTY));
    }
    List<URL> classPath = new ArrayList<>(List.of(storageCode));
    try (DirectoryStream<Path> jars = Files.newDirectoryStream(directory, "*.jar")) {
      for (Path jar : jars) {
        classPath.add(jar.toUri().toURL());
      }
    }
    return classPath;
  }
}
