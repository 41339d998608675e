package io.sealflow.node;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;
import java.time.Duration;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.ObjectName;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Maps the pages above the used part of the old generation, on a thread of its own. A young
 * collection would otherwise take their page faults within its pause, which on a virtual machine
 * costs up to 8 ms for each promoted MiB (journal/window-close.md). It changes no memory contents.
 */
final class HeapPrefaulter {
  private static final Logger LOGGER = LoggerFactory.getLogger(HeapPrefaulter.class);

  /** A node with less state promotes too little to need the memory. */
  private static final long MIN_USED_BYTES = 32 << 20;

  private static final long MAX_HEADROOM_BYTES = 64 << 20;
  private static final long BLOCK_BYTES = 2 << 20;
  private static final Duration BLOCK_INTERVAL = Duration.ofMillis(15);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final int MADV_POPULATE_WRITE = 23;
  private static final Pattern OLD_GENERATION = Pattern.compile("Tenured .*\\[0x(\\p{XDigit}+),");

  private final Supplier<MemoryUsage> oldUsage;
  private long mappedBytes;

  HeapPrefaulter(Supplier<MemoryUsage> oldUsage) {
    this.oldUsage = oldUsage;
  }

  /** Starts the thread, if the JVM runs the serial collector on Linux. */
  static void startThread() {
    for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
      if (pool.getName().equals("Tenured Gen") && System.getProperty("os.name").equals("Linux")) {
        HeapPrefaulter prefaulter = new HeapPrefaulter(pool::getUsage);
        Thread.ofPlatform().daemon().name("prefaulter").start(prefaulter::mapBlocks);
      }
    }
  }

  /** Returns the offset of the next block to map in the old generation, or -1 if none is due. */
  long takeBlock() {
    MemoryUsage usage = oldUsage.get();
    long usedBytes = usage.getUsed();
    long offset = Math.max(mappedBytes, usedBytes / BLOCK_BYTES * BLOCK_BYTES);
    long endBytes =
        Math.min(usage.getCommitted(), usedBytes + Math.min(usedBytes, MAX_HEADROOM_BYTES));
    if (usedBytes < MIN_USED_BYTES || offset + BLOCK_BYTES > endBytes) {
      return -1;
    }
    mappedBytes = offset + BLOCK_BYTES;
    return offset;
  }

  private long waitForBlock() throws InterruptedException {
    Thread.sleep(BLOCK_INTERVAL);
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
      long address = findOldGenerationAddress();
      MethodHandle madvise = linkMadvise();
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

  private static long findOldGenerationAddress() throws JMException {
    Object heapInfo =
        ManagementFactory.getPlatformMBeanServer()
            .invoke(
                new ObjectName("com.sun.management:type=DiagnosticCommand"),
                "gcHeapInfo",
                null,
                null);
    Matcher matcher = OLD_GENERATION.matcher(String.valueOf(heapInfo));
    if (!matcher.find()) {
      throw new IllegalStateException("GC.heap_info names no old generation: " + heapInfo);
    }
    return Long.parseUnsignedLong(matcher.group(1), 16);
  }
}
