package io.sealflow.node;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Maps the pages above the used part of the old generation, on a thread of its own. A young
 * collection would otherwise take their page faults within its pause, which on a virtual machine
 * costs up to 8 ms for each promoted MiB (journal/window-close.md). It changes no memory contents.
 */
final class HeapPrefaulter {
  /** bin/sealflow has the same option, because the JVM ignores an AOT cache made without it. */
  static final String OPENS_OPTION =
      "--add-opens=jdk.management/com.sun.management.internal=ALL-UNNAMED";

  private static final Logger LOGGER = LoggerFactory.getLogger(HeapPrefaulter.class);

  /** A node with less state promotes too little to need the memory. */
  private static final long MIN_USED_BYTES = 32 << 20;

  private static final long MAX_HEADROOM_BYTES = 64 << 20;
  private static final long BLOCK_BYTES = 2 << 20;
  private static final Duration BLOCK_INTERVAL = Duration.ofMillis(15);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final int MADV_POPULATE_WRITE = 23;

  /** The committed addresses of a generation. */
  private record Range(long start, long end) {}

  private final Supplier<MemoryUsage> oldUsage;
  private final long expectedBytes;
  private long mappedBytes;

  HeapPrefaulter(Supplier<MemoryUsage> oldUsage, long expectedBytes) {
    this.oldUsage = oldUsage;
    this.expectedBytes = expectedBytes;
  }

  /**
   * Starts the thread, if the JVM runs the serial collector on Linux.
   *
   * @param expectedBytes the heap that a restore is about to fill, which is mapped without delay
   */
  static void startThread(long expectedBytes) {
    for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
      if (pool.getName().equals("Tenured Gen") && System.getProperty("os.name").equals("Linux")) {
        HeapPrefaulter prefaulter = new HeapPrefaulter(pool::getUsage, expectedBytes);
        Thread.ofPlatform().daemon().name("prefaulter").start(prefaulter::mapBlocks);
      }
    }
  }

  /** Returns the offset of the next block to map in the old generation, or -1 if none is due. */
  long takeBlock() {
    MemoryUsage usage = oldUsage.get();
    long usedBytes = usage.getUsed();
    long offset = Math.max(mappedBytes, usedBytes / BLOCK_BYTES * BLOCK_BYTES);
    long neededBytes = Math.max(usedBytes, expectedBytes);
    long endBytes =
        Math.min(usage.getCommitted(), neededBytes + Math.min(neededBytes, MAX_HEADROOM_BYTES));
    if (neededBytes < MIN_USED_BYTES || offset + BLOCK_BYTES > endBytes) {
      return -1;
    }

    mappedBytes = offset + BLOCK_BYTES;
    return offset;
  }

  private long waitForBlock() throws InterruptedException {
    if (mappedBytes >= expectedBytes) {
      Thread.sleep(BLOCK_INTERVAL);
    }
    long offset = takeBlock();
    while (offset < 0) {
      Thread.sleep(POLL_INTERVAL);
      offset = takeBlock();
    }
    return offset;
  }

  private void mapBlocks() {
    try {
      long offset = waitForBlock();
      String heapInfo = readHeapInfo();
      MethodHandle madvise = linkMadvise();
      // The survivor spaces are first filled by a burst, which can least afford their page faults.
      Range young = findRange(heapInfo, "DefNew");
      int result = 0;
      for (long start = young.start; result == 0 && start < young.end; start += BLOCK_BYTES) {
        long length = Math.min(BLOCK_BYTES, young.end - start);
        result = (int) madvise.invokeExact(start, length, MADV_POPULATE_WRITE);
      }
      long address = findRange(heapInfo, "Tenured").start;
      while ((int) madvise.invokeExact(address + offset, BLOCK_BYTES, MADV_POPULATE_WRITE) == 0) {
        offset = waitForBlock();
      }

      LOGGER.info("Heap pages are mapped on first use: MADV_POPULATE_WRITE (Linux 5.14) failed");
    } catch (Throwable failure) {
      LOGGER.warn("Heap pages are mapped on first use: {}", failure.toString());
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle linkMadvise() {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow("madvise"),
        FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
  }

  /**
   * Runs the diagnostic command directly, which needs {@link #OPENS_OPTION}. The platform's MBean
   * server would take half a CPU-second to start (journal/append-cost.md).
   */
  static String readHeapInfo() throws ReflectiveOperationException {
    // The lookup of a bean loads the native library of the commands.
    var unused = ManagementFactory.getMemoryMXBean();
    Class<?> commands = Class.forName("com.sun.management.internal.DiagnosticCommandImpl");
    Method getInstance = commands.getDeclaredMethod("getDiagnosticCommandMBean");
    Method execute = commands.getDeclaredMethod("executeDiagnosticCommand", String.class);
    getInstance.setAccessible(true);
    execute.setAccessible(true);
    return String.valueOf(execute.invoke(getInstance.invoke(null), "GC.heap_info"));
  }

  private static Range findRange(String heapInfo, String generation) {
    Matcher matcher =
        Pattern.compile(generation + " .*\\[0x(\\p{XDigit}+), 0x(\\p{XDigit}+),").matcher(heapInfo);
    if (!matcher.find()) {
      throw new IllegalStateException("GC.heap_info lacks " + generation + ": " + heapInfo);
    }
    return new Range(
        Long.parseUnsignedLong(matcher.group(1), 16), Long.parseUnsignedLong(matcher.group(2), 16));
  }
}
