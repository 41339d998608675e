package io.sealflow.node;

import io.sealflow.protocol.env.FileMapping;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A file in the address space of the process. */
final class MappedFile implements FileMapping {
  private static final int MADV_WILLNEED = 3;
  private static final MethodHandle MADVISE =
      findFunction("madvise", ValueLayout.ADDRESS, ValueLayout.JAVA_LONG, ValueLayout.JAVA_INT);
  private static final int PAGE_BYTES = getPageBytes();

  private static final Map<Path, Integer> MAPPING_COUNTS = new ConcurrentHashMap<>();

  private final Path path;
  private final Arena arena = Arena.ofShared();
  private final MemorySegment segment;

  MappedFile(Path path, FileChannel channel) throws IOException {
    this.path = path;
    segment = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
    MAPPING_COUNTS.merge(path, 1, Integer::sum);
  }

  /**
   * Returns whether a mapping of {@code file} is open, whose reads would fail after a truncation.
   */
  static boolean isMapped(Path file) {
    return MAPPING_COUNTS.containsKey(file);
  }

  @SuppressWarnings("restricted")
  private static MethodHandle findFunction(String name, ValueLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name),
        FunctionDescriptor.of(ValueLayout.JAVA_INT, parameters));
  }

  private static int getPageBytes() {
    try {
      return (int) findFunction("getpagesize").invokeExact();
    } catch (Throwable failure) {
      throw new IllegalStateException("getpagesize failed", failure);
    }
  }

  @Override
  public ByteBuffer getBytes() {
    return segment.asByteBuffer();
  }

  @Override
  public boolean isCached(int position) {
    return segment.asSlice(position, 1).isLoaded();
  }

  @Override
  public void prefetchPages(int position, int byteCount) {
    try {
      // The call is only advice, so its result does not matter.
      int unused =
          (int)
              MADVISE.invokeExact(
                  segment.asSlice(position & -PAGE_BYTES),
                  (long) (position & (PAGE_BYTES - 1)) + byteCount,
                  MADV_WILLNEED);
    } catch (Throwable failure) {
      throw new IllegalStateException("madvise failed at position " + position, failure);
    }
  }

  @Override
  public void close() {
    arena.close();
    MAPPING_COUNTS.computeIfPresent(path, (_, count) -> count == 1 ? null : count - 1);
  }
}
