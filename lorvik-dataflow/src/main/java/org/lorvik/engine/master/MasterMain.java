package org.lorvik.engine.master;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.channel.registry.ChannelKinds;
import org.lorvik.engine.job.Failures;
import org.lorvik.engine.job.JobFailedException;
import org.lorvik.engine.program.InstanceHeap;
import org.lorvik.engine.program.JarClassLoader;
import org.lorvik.engine.program.ProgramClass;
import org.lorvik.engine.proto.GraphRequirements;
import org.lorvik.engine.proto.LoadRequest;
import org.lorvik.engine.proto.MasterReply;
import org.lorvik.engine.proto.PreparedGraph;
import org.lorvik.engine.proto.RecordRequest;
import org.lorvik.engine.proto.SuperstepRecord;

/**
 * The process of a {@link ChildProcessMaster}. It reads delimited requests from stdin, and writes
 * each reply to stdout after its length as an int32. It ends with its parent.
 */
public final class MasterMain {
  /** The system property that names the directory for the copy of the jar. */
  public static final String JAR_DIRECTORY_PROPERTY = "lorvik.master.jarDirectory";

  static final int MAX_REPLY_BYTES = 8 << 20;

  // ProgramWatchdog aborts a loop at the limit. A call that is still running after this is blocked.
  private static final int ABORT_SECONDS = 2;

  private record Call(String activity, int limitSeconds, AtomicInteger pollCount) {}

  private final Thread programThread = Thread.currentThread();
  private final OutputStream output = new FileOutputStream(FileDescriptor.out);
  // Encoded in advance, because the program may still hold the whole heap.
  private final byte[] outOfMemoryReply =
      encodeFailure(
          "the master process threw java.lang.OutOfMemoryError with a heap of %d MiB"
              .formatted(Runtime.getRuntime().maxMemory() >> 20));
  private volatile @Nullable Call runningCall;

  private MasterMain() {}

  /** Takes no arguments. */
  public static void main(String[] arguments) throws IOException {
    InputStream input = System.in;
    System.setIn(InputStream.nullInputStream());
    System.setOut(System.err);
    MasterMain master = new MasterMain();
    ProcessHandle parent = ProcessHandle.current().parent().orElseThrow();
    Thread.ofPlatform().name("watchdog").daemon().start(() -> master.monitorCalls(parent));
    try {
      master.serveRequests(input);
    } catch (OutOfMemoryError _) {
      master.writeReply(master.outOfMemoryReply);
    } finally {
      // The program's threads and shutdown hooks must not keep the process alive.
      Runtime.getRuntime().halt(0);
    }
  }

  private void serveRequests(InputStream input) throws IOException {
    // This reply tells the leader that the JVM has started, before any of the program's code runs.
    finishCall(MasterReply.newBuilder().setRequirements(GraphRequirements.getDefaultInstance()));
    LoadRequest load = LoadRequest.parseDelimitedFrom(input);
    try {
      JarClassLoader loader;
      try {
        loader = openJar(load);
      } catch (IOException exception) {
        finishCall(MasterReply.newBuilder().setHostError(String.valueOf(exception.getMessage())));
        return;
      }
      Runnable startTimer =
          () ->
              startCall(
                  ProgramClass.describeConstructor(load.getProgram()),
                  ProgramClass.MAX_CONSTRUCTOR_SECONDS);
      startTimer.run();
      GraphRequirements.Builder requirements = GraphRequirements.newBuilder();
      ProgramClass.Instance instance =
          InstanceHeap.createMeasuredInstance(
              ProgramClass.load(load.getProgram(), loader),
              startTimer,
              requirements::setProgramHeap);
      finishCall(
          MasterReply.newBuilder()
              .setRequirements(
                  requirements.mergeFrom(ChannelKinds.collectRequirements(instance.schema()))));
      PreparedGraph graph = PreparedGraph.getDefaultInstance();
      RecordRequest request;
      while ((request = RecordRequest.parseDelimitedFrom(input)) != null) {
        graph = request.hasGraph() ? request.getGraph() : graph;
        SuperstepRecord previous = request.hasPrevious() ? request.getPrevious() : null;
        startCall(RecordBuilder.describeCall(previous), RecordBuilder.MAX_MASTER_SECONDS);
        finishCall(
            MasterReply.newBuilder()
                .setRecord(
                    RecordBuilder.buildRecord(
                        instance, graph, previous, request.getReportsList())));
      }
    } catch (JobFailedException exception) {
      writeReply(encodeFailure(String.valueOf(exception.getMessage())));
    } catch (RuntimeException | StackOverflowError exception) {
      writeReply(encodeFailure("the master process threw " + exception));
    }
  }

  private static JarClassLoader openJar(LoadRequest load) throws IOException {
    String directory =
        System.getProperty(JAR_DIRECTORY_PROPERTY, System.getProperty("java.io.tmpdir"));
    return new JarClassLoader(
        load.getJar().newInput(),
        Path.of(directory),
        damage -> {
          System.err.println("the master process exits: " + damage.getMessage());
          Runtime.getRuntime().halt(1);
        });
  }

  private void startCall(String activity, int limitSeconds) {
    runningCall = new Call(activity, limitSeconds, new AtomicInteger());
  }

  private void finishCall(MasterReply.Builder builder) throws IOException {
    runningCall = null;
    MasterReply reply = builder.build();
    if (reply.getSerializedSize() > MAX_REPLY_BYTES) {
      throw new JobFailedException(
          "the program's declarations have %d bytes; the limit is %d"
              .formatted(reply.getSerializedSize(), MAX_REPLY_BYTES));
    }
    writeReply(encodeReply(reply));
  }

  /** Halts the process once its parent has exited, or a call has exceeded its limit. */
  private void monitorCalls(ProcessHandle parent) {
    try {
      while (parent.isAlive()) {
        Thread.sleep(1000);
        Call call = runningCall;
        if (call != null
            && call.pollCount().incrementAndGet() > call.limitSeconds() + ABORT_SECONDS) {
          writeReply(encodeFailure(describeTimeout(call)));
          return;
        }
      }
    } catch (IOException | InterruptedException exception) {
      System.err.println("the watchdog of the master process failed: " + exception);
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }

  private String describeTimeout(Call call) {
    return "%s exceeded its limit of %d s".formatted(call.activity(), call.limitSeconds())
        + Stream.of(programThread.getStackTrace())
            .map(frame -> "\n\tat " + frame)
            .collect(Collectors.joining());
  }

  private synchronized void writeReply(byte[] reply) throws IOException {
    output.write(reply);
  }

  private static byte[] encodeFailure(String reason) {
    return encodeReply(
        MasterReply.newBuilder().setFailure(Failures.truncateReason(reason)).build());
  }

  private static byte[] encodeReply(MasterReply reply) {
    byte[] bytes = reply.toByteArray();
    return ByteBuffer.allocate(Integer.BYTES + bytes.length)
        .putInt(bytes.length)
        .put(bytes)
        .array();
  }
}
