package io.sealflow.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import io.sealflow.protocol.batch.WideVectors;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.transport.ClusterFile;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/** Builds the command line of a JVM that runs one or more nodes. */
public final class NodeJvm {
  private static final long MIN_DEFAULT_HEAP_BYTES = 192L << 20;
  private static final long MAX_DEFAULT_HEAP_BYTES = 16L << 30;
  private static final long MAX_YOUNG_BYTES = 128L << 20;

  /** Large enough that the rows which wait for a seal step die before they are promoted. */
  private static final long MAX_WORKER_YOUNG_BYTES = 256L << 20;

  /**
   * A serial collection stops all loops for the survivors of all, so its cost grows as the square.
   */
  private static final int MAX_SERIAL_NODE_COUNT = 4;

  /** From this heap on, even two nodes have enough survivors to need a parallel collector. */
  private static final long MIN_PARALLEL_HEAP_BYTES = 2L << 30;

  private static final double DEFAULT_MEMORY_FRACTION = 0.6;

  /** The JVM prints the advice itself, because no Java code runs between the error and the exit. */
  static final List<String> OUT_OF_MEMORY_OPTIONS =
      List.of(
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:OnOutOfMemoryError=echo " + NodeServer.OUT_OF_MEMORY_MESSAGE);

  /** A controller's code runs too rarely to repay profiling, or to leave the interpreter soon. */
  private static final List<String> CONTROLLER_COMPILER_OPTIONS =
      List.of(
          "-XX:TieredStopAtLevel=1",
          "-XX:CompileThresholdScaling=0.1",
          // C1 alone gets 48 MiB, and the JVM starts full collections as they fill.
          "-XX:ReservedCodeCacheSize=240m");

  /**
   * The time goes into loops over columns. Deep inlining of the code around them gains nothing and
   * keeps the compiler busy for minutes (journal/main-job-speed.md).
   */
  private static final List<String> DATA_NODE_COMPILER_OPTIONS =
      List.of(
          "-XX:MaxInlineLevel=6",
          "-XX:FreqInlineSize=120",
          "-XX:InlineSmallCode=1000",
          "-XX:Tier0InvokeNotifyFreqLog=4",
          // Each notification calls into the JVM (journal/power-loss-recovery.md).
          "-XX:Tier3InvokeNotifyFreqLog=8",
          "-XX:Tier3InvocationThreshold=20",
          "-XX:Tier3MinInvocationThreshold=10",
          "-XX:Tier3CompileThreshold=500",
          "-XX:Tier3BackEdgeThreshold=10000",
          "-XX:Tier4InvocationThreshold=1000",
          "-XX:Tier4MinInvocationThreshold=200",
          "-XX:Tier4CompileThreshold=3000",
          "-XX:Tier4BackEdgeThreshold=10000",
          // The training run of the AOT cache uses only C1, and its replay would pin methods to C1.
          "-XX:+UnlockDiagnosticVMOptions",
          "-XX:-AOTReplayTraining");

  private NodeJvm() {}

  /**
   * Returns the options of a process that a service manager starts. A heap limit of the calling JVM
   * overrides the cluster file's.
   */
  public static List<String> createServiceOptions(ClusterFile cluster, String name) {
    NodeSettings settings = NodeSettings.parse(cluster);
    List<NodeSpec> nodes = HostNodes.getProcessNodes(cluster, name);
    long heapBytes =
        findOwnOptions("-Xmx").isEmpty()
            ? nodes.size()
                * getHeapBytes(settings, Math.max(1, HostNodes.findLocalNodes(cluster).size()))
            : Runtime.getRuntime().maxMemory();
    return createOptions(settings, nodes, heapBytes);
  }

  /**
   * Returns the command for the process of {@code node}.
   *
   * @param localNodeCount the number of nodes that share this machine's memory
   */
  static List<String> createCommand(ClusterFile cluster, NodeSpec node, int localNodeCount) {
    NodeSettings settings = NodeSettings.parse(cluster);
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(findOwnOptions("-XX:AOTCache="));
    List<NodeSpec> nodes = HostNodes.getProcessNodes(cluster, node.process());
    command.addAll(
        createOptions(settings, nodes, nodes.size() * getHeapBytes(settings, localNodeCount)));
    Collections.addAll(
        command,
        "-cp",
        System.getProperty("java.class.path"),
        NodeMain.class.getName(),
        cluster.path().toString(),
        node.process());
    return command;
  }

  private static List<String> createOptions(
      NodeSettings settings, List<NodeSpec> nodes, long heapBytes) {
    List<NodeRole> roles = nodes.stream().flatMap(node -> node.roles().stream()).toList();
    // A sequencer handles offsets, not rows, so it does not change a controller's needs.
    boolean isControllerOnly =
        roles.contains(NodeRole.CONTROLLER)
            && Set.of(NodeRole.CONTROLLER, NodeRole.SEQUENCER).containsAll(roles);
    long maxYoungBytes = roles.contains(NodeRole.WORKER) ? MAX_WORKER_YOUNG_BYTES : MAX_YOUNG_BYTES;
    long youngBytes =
        Math.min(heapBytes / 4, maxYoungBytes * (nodes.size() + 1) / (isControllerOnly ? 8 : 2));
    boolean isParallel =
        nodes.size() > (heapBytes < MIN_PARALLEL_HEAP_BYTES ? MAX_SERIAL_NODE_COUNT : 1);
    List<String> options = new ArrayList<>();
    Collections.addAll(
        options,
        "--enable-native-access=ALL-UNNAMED",
        "--sun-misc-unsafe-memory-access=allow",
        "--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED",
        HeapPrefaulter.OPENS_OPTION,
        // A node is one busy thread, so it is sized alike on a machine of any core count.
        "-XX:ActiveProcessorCount=" + Math.max(2, nodes.size()),
        isParallel ? "-XX:+UseParallelGC" : "-XX:+UseSerialGC",
        // A full collection would otherwise keep garbage of up to 5% of the old generation's size.
        "-XX:MarkSweepDeadRatio=0",
        "-XX:+UseCompactObjectHeaders",
        "-XX:-UsePerfData",
        // Compiled code would drop the message of a frequent exception, which a component may emit.
        "-XX:-OmitStackTraceInFastThrow",
        // Class loading would otherwise cause full collections, each of which pauses the node.
        "-XX:MetaspaceSize=128m",
        // So would each 36 MiB of compiled code: for 0.6 to 0.9 s, and in all zones at once.
        "-XX:SweeperThreshold=80",
        // Netty would record a stack trace for every 128th buffer.
        "-Dio.netty.leakDetection.level=disabled",
        "-Xmx" + heapBytes,
        // HeapPrefaulter maps only committed pages. Those that are never used take no memory.
        "-Xms"
            + (roles.contains(NodeRole.WORKER) || roles.contains(NodeRole.INGEST)
                ? heapBytes
                : 2 * youngBytes),
        "-Xmn" + youngBytes);
    // A worker survives the error in a component's callback, and halts by itself on any other.
    if (!roles.contains(NodeRole.WORKER)) {
      options.addAll(OUT_OF_MEMORY_OPTIONS);
    }
    if (System.getProperty("os.name").equals("Linux")) {
      options.add("-XX:+UseTransparentHugePages");
    }
    options.addAll(isControllerOnly ? CONTROLLER_COMPILER_OPTIONS : DATA_NODE_COMPILER_OPTIONS);
    if (roles.contains(NodeRole.INGEST)) {
      // The JVM would generate a class for each field's accessor on its 128th call. A new plan
      // makes
      // all ingest nodes do that at once, which delays acknowledgements by 40 ms.
      options.add("-Djava.lang.invoke.MethodHandle.CUSTOMIZE_THRESHOLD=-1");
    }
    if (nodes.size() > 1) {
      options.add("-Dorg.slf4j.simpleLogger.showThreadName=true");
    }
    options.addAll(settings.javaOptions());
    return options;
  }

  /** Sets {@link WideVectors#PROPERTY} for this JVM. Only x86 has the option that it reads. */
  static void detectWideVectors() {
    if (Set.of("amd64", "x86_64").contains(System.getProperty("os.arch"))) {
      var diagnostics = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
      boolean hasAvx512 = Integer.parseInt(diagnostics.getVMOption("UseAVX").getValue()) >= 3;
      System.getProperties().putIfAbsent(WideVectors.PROPERTY, Boolean.toString(hasAvx512));
    }
  }

  private static List<String> findOwnOptions(String prefix) {
    return ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .filter(option -> option.startsWith(prefix))
        .toList();
  }

  private static long getHeapBytes(NodeSettings settings, int localNodeCount) {
    if (settings.memoryBytes() != null) {
      return settings.memoryBytes();
    }
    long machineBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    long shareMebibytes = (long) (machineBytes * DEFAULT_MEMORY_FRACTION / localNodeCount) >> 20;
    return Math.clamp(shareMebibytes << 20, MIN_DEFAULT_HEAP_BYTES, MAX_DEFAULT_HEAP_BYTES);
  }
}
