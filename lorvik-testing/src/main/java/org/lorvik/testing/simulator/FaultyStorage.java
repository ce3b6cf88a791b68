package org.lorvik.testing.simulator;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.lorvik.storage.Durability;
import org.lorvik.storage.FencedDirectories;
import org.lorvik.storage.FileStatus;
import org.lorvik.storage.InMemoryStorage;
import org.lorvik.storage.Storage;
import org.lorvik.storage.StorageExceptions;
import org.lorvik.storage.StorageOutput;

/** Storage with outages, operations that fail after taking effect, damage and power loss. */
final class FaultyStorage implements Storage {
  static final String REPLICA_SUFFIX = "-replica/";

  final InMemoryStorage files = new InMemoryStorage();
  final DelayedRequests delayedRequests = new DelayedRequests();

  /** Selects, by host and location, the requests that reach an empty mount point instead. */
  BiPredicate<Integer, String> isUnmounted = (_, _) -> false;

  /** Returns the backend's error for every request to a location, if there is one. */
  Function<String, Optional<IOException>> errorInjector = _ -> Optional.empty();

  /** Changes the results of {@link #getStatus}. */
  UnaryOperator<FileStatus> statusMapper = status -> status;

  /** Returns, by host and location, the error of a file's creation, if there is one. */
  BiFunction<Integer, String, Optional<IOException>> creationErrorInjector =
      (_, _) -> Optional.empty();

  /** Returns, by host and location, the error of any request, if there is one. */
  BiFunction<Integer, String, Optional<IOException>> hostErrorInjector = (_, _) -> Optional.empty();

  /** Receives the location of each deletion before it takes effect. */
  Consumer<String> deletionListener = _ -> {};

  /** Runs before and after each request of a worker. */
  Runnable workerRequestListener = () -> {};

  /** Receives the method's name and the location of each request. */
  BiConsumer<String, String> requestListener = (_, _) -> {};

  /** The hosts whose requests have reached the mount point. */
  final Set<Integer> hostsWithoutMount = new TreeSet<>();

  List<String> mountPoints = List.of();
  final InMemoryStorage mountPointFiles = new InMemoryStorage();
  private final EventQueue queue;
  private final Set<String> temporaryLocations = new TreeSet<>();
  private final Set<String> damagedLocations = new HashSet<>();
  private long outageEndTime;
  private double failureProbability;
  private boolean isAccessible = true;
  private long version;

  FaultyStorage(EventQueue queue) {
    this.queue = queue;
  }

  /** Returns a truncated copy, or one with a flipped bit. */
  static byte[] damageBytes(byte[] content, RandomGenerator random) {
    int index = random.nextInt(Math.max(1, content.length));
    byte[] damaged = Arrays.copyOf(content, random.nextBoolean() ? index : content.length);
    if (index < damaged.length) {
      damaged[index] ^= (byte) (1 << random.nextInt(8));
    }
    return damaged;
  }

  /** Returns the storage as the processes of {@code host} see it. */
  Storage createView(int host) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (method.getName().equals("createFile")) {
            Optional<IOException> error = creationErrorInjector.apply(host, (String) arguments[0]);
            if (error.isPresent()) {
              throw error.get();
            }
          }
          Optional<IOException> hostError =
              hostErrorInjector.apply(host, String.valueOf(arguments[0]));
          if (hostError.isPresent() && method.getExceptionTypes().length > 0) {
            throw hostError.get();
          }
          requestListener.accept(method.getName(), String.valueOf(arguments[0]));
          boolean isAbsent =
              arguments[0] instanceof String location && isUnmounted.test(host, location);
          if (isAbsent) {
            hostsWithoutMount.add(host);
          }
          Runnable listener = host > 0 ? workerRequestListener : () -> {};
          listener.run();
          try {
            return method.invoke(isAbsent ? mountPointFiles : this, arguments);
          } catch (InvocationTargetException exception) {
            throw exception.getTargetException();
          } finally {
            listener.run();
          }
        };
    return (Storage)
        Proxy.newProxyInstance(
            Storage.class.getClassLoader(), new Class<?>[] {Storage.class}, handler);
  }

  /** Returns a number that changes whenever a file does. */
  long getVersion() {
    return version;
  }

  void startOutage(long duration, double newFailureProbability) {
    outageEndTime = queue.getTime() + duration;
    failureProbability = newFailureProbability;
  }

  void runWithoutAccess(Runnable action) {
    isAccessible = false;
    action.run();
    isAccessible = true;
  }

  /** Deletes, truncates or corrupts an existing file. */
  void damageFile(String location) {
    damagedLocations.add(location);
    version++;
    try {
      if (queue.drawBoolean(0.3)) {
        files.deleteRecursively(location);
      } else {
        files.replaceContent(location, damageBytes(files.readFile(location), queue.random));
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  void loseFile(String location) {
    damagedLocations.add(location);
    files.deleteRecursively(location);
  }

  boolean hasDamagedFile() {
    return !damagedLocations.isEmpty();
  }

  /** Returns whether both copies of some checkpoint file were damaged. */
  boolean hasDamagedFileAndReplica() {
    return damagedLocations.stream()
        .filter(location -> location.contains(REPLICA_SUFFIX))
        .anyMatch(location -> damagedLocations.contains(location.replace(REPLICA_SUFFIX, "/")));
  }

  void damageTemporaryFiles() {
    files.listAllFiles().stream().filter(temporaryLocations::contains).forEach(this::damageFile);
  }

  boolean isDurable(String location) {
    return !temporaryLocations.contains(location);
  }

  @Override
  public Optional<FileStatus> getStatus(String location) throws IOException {
    checkAvailability(location);
    return files.getStatus(location).map(statusMapper);
  }

  @Override
  public List<FileStatus> listDirectory(String location) throws IOException {
    checkAvailability(location);
    return files.listDirectory(location);
  }

  @Override
  public List<String> listMountPoints(String location) {
    return mountPoints;
  }

  @Override
  public InputStream openStream(String location, long offset) throws IOException {
    checkAvailability(location);
    return files.openStream(location, offset);
  }

  @Override
  public void readFully(String location, long offset, MemorySegment destination)
      throws IOException {
    checkAvailability(location);
    files.readFully(location, offset, destination);
  }

  @Override
  public StorageOutput createFile(String location, Durability durability) {
    StorageOutput output = files.createFile(location, durability);
    return new StorageOutput() {
      @Override
      public void write(MemorySegment source) throws IOException {
        output.write(source);
      }

      @Override
      public void commit() throws IOException {
        checkAvailability(location);
        output.commit();
        // A leader withdraws a claim that it creates late, which the leak check verifies.
        if (!location.endsWith(FencedDirectories.getMarkerLocation(""))) {
          delayedRequests.recordRequest(
              location, storage -> storage.writeFile(location, new byte[0]));
        }
        recordChange(location, durability != Durability.TEMPORARY);
        checkAvailability(location);
      }
    };
  }

  @Override
  public void moveFiles(String sourceDirectory, String targetDirectory, List<String> names)
      throws IOException {
    for (String name : names) {
      checkAvailability(sourceDirectory);
      files.moveFiles(sourceDirectory, targetDirectory, List.of(name));
      delayedRequests.recordRequest(
          targetDirectory + "/" + name,
          storage -> storage.moveFiles(sourceDirectory, targetDirectory, List.of(name)));
      recordChange(targetDirectory + "/" + name, isDurable(sourceDirectory + "/" + name));
    }
  }

  @Override
  public void deleteRecursively(String location) throws IOException {
    checkAvailability(location);
    deletionListener.accept(location);
    files.deleteRecursively(location);
    version++;
    delayedRequests.recordRequest(location, storage -> storage.deleteRecursively(location));
    checkAvailability(location);
  }

  @Override
  public void deleteUncommittedFiles(String directory) throws IOException {
    checkAvailability(directory);
    files.deleteUncommittedFiles(directory);
  }

  private void recordChange(String location, boolean isDurable) {
    version++;
    if (isDurable) {
      temporaryLocations.remove(location);
    } else {
      temporaryLocations.add(location);
    }
  }

  private void checkAvailability(String location) throws IOException {
    Optional<IOException> error = errorInjector.apply(location);
    if (error.isPresent()) {
      StorageExceptions.runBackend(
          "access",
          location,
          () -> {
            throw error.get();
          });
    }
    if (!isAccessible
        || (queue.getTime() < outageEndTime && queue.drawBoolean(failureProbability))) {
      throw new IOException("simulated outage at " + location);
    }
  }
}
