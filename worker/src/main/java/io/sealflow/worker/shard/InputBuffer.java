package io.sealflow.worker.shard;

import io.sealflow.logclient.feed.ChunkBuffer;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.protocol.memory.MemoryPool;
import io.sealflow.protocol.memory.MemoryReservation;
import io.sealflow.protocol.wire.RecordCodec;
import io.sealflow.storage.feed.ScratchFiles;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Holds the input that a node's replicas have received and not yet given to their engines. Credit
 * cannot bound it, because each stream gets at least one chunk. What exceeds the heap's limits
 * therefore waits in scratch files, if the disk has space (journal/input-buffer.md).
 */
public final class InputBuffer implements ChunkBuffer {
  private static final String DIRECTORY_NAME = "input-buffer";

  /** One waiting record retains its whole file. */
  private static final int FILE_BYTES = 1 << 20;

  /** A smaller value would free too little beside its entry. */
  private static final int MIN_SPILLED_BYTES = 2 << 10;

  private static final RecordCodec<FeedChunk> CHUNK_CODEC = RecordCodec.of(FeedChunk.class);

  // Shares of limitBytes. Chunks within their credit fit, unless that limit has been lowered.
  private static final double CHUNK_SHARE = 0.75;
  private static final double ROW_SHARE = 0.25;

  private record HeapEntry<T>(T value, long sizeBytes, MemoryReservation memory)
      implements Entry<T> {
    @Override
    public T take() {
      discard();
      return value;
    }

    @Override
    public void discard() {
      memory.addBytes(-sizeBytes);
    }
  }

  private record FileEntry<T>(
      ScratchFiles files, ScratchFiles.Location location, Function<byte[], T> decoder)
      implements Entry<T> {
    @Override
    public T take() {
      byte[] encoded = files.read(location);
      discard();
      if (encoded == null) {
        throw new LostInputException("a file in " + DIRECTORY_NAME + " has a wrong checksum");
      }
      return decoder.apply(encoded);
    }

    @Override
    public void discard() {
      files.release(location);
    }
  }

  /** Only sums the chunks. They count in the node's pool by the credit of their streams. */
  private final MemoryReservation chunkMemory = new MemoryPool(Long.MAX_VALUE).openReservation();

  /** The decoded rest of the chunks that have been applied in part. */
  private final MemoryReservation rowMemory;

  private final MemoryPool sparePool;
  private final LongSupplier limitBytes;
  private final ScratchFiles files;
  private final LongSupplier spillSpaceBytes;

  /**
   * Deletes the files that an earlier process has left on {@code disk}.
   *
   * @param sparePool for the credit that busy streams borrow
   * @param limitBytes returns the heap that all input may take now
   */
  public InputBuffer(
      MemoryPool nodePool,
      MemoryPool sparePool,
      LongSupplier limitBytes,
      Disk disk,
      LongSupplier spillSpaceBytes) {
    this.sparePool = sparePool;
    this.limitBytes = limitBytes;
    this.spillSpaceBytes = spillSpaceBytes;
    rowMemory = nodePool.openReservation();
    if (disk.listNames().contains(DIRECTORY_NAME)) {
      disk.delete(DIRECTORY_NAME);
    }
    files = new ScratchFiles(disk, DIRECTORY_NAME, FILE_BYTES);
  }

  @Override
  public MemoryPool getSparePool() {
    return sparePool;
  }

  @Override
  public Entry<FeedChunk> addChunk(FeedChunk chunk) {
    long sizeBytes = chunk.getSizeBytes();
    return shouldSpill(chunkMemory, CHUNK_SHARE, sizeBytes)
        ? writeEntry(CHUNK_CODEC.encode(chunk), CHUNK_CODEC::decode)
        : keepInHeap(chunk, sizeBytes, chunkMemory);
  }

  /** The arrays of {@code rows}, which take {@code sizeBytes}, must not be reused. */
  public Entry<Batch> addRows(Batch rows, long sizeBytes) {
    return shouldSpill(rowMemory, ROW_SHARE, sizeBytes)
        ? writeEntry(BatchCodec.encode(rows), BatchCodec::decode)
        : keepInHeap(rows, sizeBytes, rowMemory);
  }

  public long getHeapBytes() {
    return chunkMemory.getBytes() + rowMemory.getBytes();
  }

  public long getDiskBytes() {
    return files.getUsedBytes();
  }

  private boolean shouldSpill(MemoryReservation memory, double share, long sizeBytes) {
    return sizeBytes >= MIN_SPILLED_BYTES
        && (double) (memory.getBytes() + sizeBytes) > share * (double) limitBytes.getAsLong()
        && sizeBytes < spillSpaceBytes.getAsLong();
  }

  private <T> Entry<T> writeEntry(byte[] encoded, Function<byte[], T> decoder) {
    return new FileEntry<>(files, files.append(encoded), decoder);
  }

  private static <T> Entry<T> keepInHeap(T value, long sizeBytes, MemoryReservation memory) {
    memory.addBytes(sizeBytes);
    return new HeapEntry<>(value, sizeBytes, memory);
  }
}
