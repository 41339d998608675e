package io.sealflow.engine.shard;

import io.sealflow.engine.buffer.RowBuffer;
import io.sealflow.engine.buffer.SortedRows;
import io.sealflow.engine.progress.ClosedRegion;
import io.sealflow.operators.expression.RowOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Delivers one release of a shared sort. Each reader breaks ties by its own order, so tied rows
 * that span several slices pass through a buffer for each reader, which can spill.
 */
final class TieSorter implements SlicedTask, AutoCloseable {
  private final SortedRows source;
  private final RowOrder sharedOrder;
  private final ClosedRegion region;
  private final List<BufferedInput.Reader> readers;
  private final Function<RowOrder, RowBuffer> bufferFactory;
  private final Consumer<SortedRows.Slice> sliceReader;

  /** By reader, the rows of one tie. Empty between ties. */
  private final List<RowBuffer> buffers = new ArrayList<>();

  private SortedRows.@Nullable Slice slice;
  private int position;
  private @Nullable SlicedTask delivery;

  /**
   * Creates the work.
   *
   * @param region closes all rows of {@code source}
   * @param bufferFactory creates a buffer in which all those rows are open
   * @param sliceReader gets rows that tie with no row outside their slice
   */
  TieSorter(
      SortedRows source,
      RowOrder sharedOrder,
      ClosedRegion region,
      List<BufferedInput.Reader> readers,
      Function<RowOrder, RowBuffer> bufferFactory,
      Consumer<SortedRows.Slice> sliceReader) {
    this.source = source;
    this.sharedOrder = sharedOrder;
    this.region = region;
    this.readers = readers;
    this.bufferFactory = bufferFactory;
    this.sliceReader = sliceReader;
  }

  @Override
  public boolean proceed() {
    if (delivery != null) {
      if (delivery.proceed()) {
        delivery = null;
        close();
      }
      return false;
    }
    if (slice == null || position == slice.rows().length) {
      slice = source.nextSlice();
      position = 0;
    }
    if (slice == null) {
      return true;
    }
    if (buffers.isEmpty()) {
      deliverCompleteTies(slice);
    }
    if (position < slice.rows().length) {
      bufferTie(slice);
    }
    return false;
  }

  private void deliverCompleteTies(SortedRows.Slice current) {
    int[] rows = current.rows();
    int end = rows.length;
    if (isLastTieIncomplete(current)) {
      while (end > position && areTied(current, end - 1, rows.length - 1)) {
        end--;
      }
    }
    if (end > position) {
      // Readers reorder the array.
      sliceReader.accept(
          new SortedRows.Slice(
              current.batch(), Arrays.copyOfRange(rows, position, end), current.hasTies()));
    }
    position = end;
  }

  private void bufferTie(SortedRows.Slice current) {
    int[] rows = current.rows();
    int end = position + 1;
    while (end < rows.length && areTied(current, position, end)) {
      end++;
    }
    if (buffers.isEmpty()) {
      readers.forEach(reader -> buffers.add(bufferFactory.apply(reader.order())));
    }
    for (RowBuffer buffer : buffers) {
      buffer.add(current.batch(), Arrays.copyOfRange(rows, position, end));
    }
    position = end;
    if (end < rows.length || !isLastTieIncomplete(current)) {
      delivery = releaseBuffers();
    }
  }

  private SlicedTask releaseBuffers() {
    SlicedTask work = SlicedTask.DONE;
    for (int index = 0; index < readers.size(); index++) {
      InputPort port = readers.get(index).port();
      work =
          work.andThen(
              SlicedTask.forEachSlice(
                  buffers.get(index).release(region),
                  sorted -> port.deliver(sorted.batch(), sorted.rows(), 0, sorted.rows().length)));
    }
    return work;
  }

  private boolean isLastTieIncomplete(SortedRows.Slice current) {
    return source.isNextRowTied(current.batch(), current.rows()[current.rows().length - 1]);
  }

  private boolean areTied(SortedRows.Slice current, int firstIndex, int secondIndex) {
    int[] rows = current.rows();
    return sharedOrder.compare(
            current.batch(), rows[firstIndex], current.batch(), rows[secondIndex])
        == 0;
  }

  @Override
  public void close() {
    buffers.forEach(RowBuffer::close);
    buffers.clear();
  }
}
