package io.sealflow.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.env.DiskFile;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Proxy;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RunFileWriterTest {
  private static final int VALUE_BYTES = 16 << 20;

  /** The check that stops a shard at an oversized object reserves heap for only one such copy. */
  @Test
  void largeEntryIsCopiedOnce() {
    Entry entry = new Entry();
    entry.readEntry(
        Entry.encodeEntry(new byte[8], new byte[VALUE_BYTES], SortedStore.NO_EXPIRY), 0);
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    Disk discardingDisk = createStub(Disk.class, createStub(DiskFile.class, null));

    try (RunFileWriter writer = new RunFileWriter(discardingDisk, 1, 1)) {
      long startBytes = threads.getCurrentThreadAllocatedBytes();
      writer.addEntry(entry);
      writer.finishFile();

      assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
          .isBetween((long) VALUE_BYTES, VALUE_BYTES * 3L / 2);
    }
  }

  /** Returns an implementation of {@code type} whose methods all return {@code result}. */
  private static <T> T createStub(Class<T> type, @Nullable Object result) {
    return type.cast(
        Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, (_, _, _) -> result));
  }
}
