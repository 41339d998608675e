package io.sealflow.engine.shard;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.engine.batch.Batches;
import io.sealflow.engine.buffer.RowBuffer;
import io.sealflow.engine.progress.ClosedRegion;
import io.sealflow.engine.progress.ClosingCondition;
import io.sealflow.engine.snapshot.Section;
import io.sealflow.engine.snapshot.SnapshotFormat;
import io.sealflow.operators.expression.RowOrder;
import io.sealflow.operators.row.ErrorSink;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.engine.StageEngine;
import io.sealflow.protocol.seal.SealMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds the errors of a fold until their partition closes, in a buffer that can spill. They are
 * emitted in the canonical order of the window, the other gate fields and the error.
 */
final class HeldErrors {
  /** The stream of the section in a snapshot. */
  static final String STREAM = "$errors";

  private final Section.Owner owner;
  private final List<Field> fields = new ArrayList<>();
  private final int gateSize;
  private final ClosingCondition condition;
  private final boolean hasPanes;
  private final RowBuffer buffer;
  private final Rebatcher pending;
  private final ErrorSink target;

  /**
   * Creates an empty buffer.
   *
   * @param windowFields null for a sliding aggregate, whose keys end with a pane
   * @param condition its layout starts with {@code gate}
   */
  HeldErrors(
      Section.Owner owner,
      List<Field> gate,
      @Nullable List<String> windowFields,
      ClosingCondition condition,
      Map<String, SealMap> sources,
      StageEngine.Context context,
      ErrorSink target) {
    this.owner = owner;
    this.condition = condition;
    this.target = target;
    fields.addAll(gate);
    hasPanes = windowFields == null;
    if (hasPanes) {
      fields.add(Field.of("$pane", FieldType.TIMESTAMP));
    }
    gateSize = fields.size();
    ErrorSink.SCHEMA.fields().forEach(field -> fields.add(field.withName("$" + field.name())));
    IntStream windowColumns =
        windowFields == null
            ? IntStream.of(gateSize - 1)
            : windowFields.stream().mapToInt(getFieldNames()::indexOf);
    RowOrder order =
        new RowOrder(
            IntStream.concat(windowColumns, IntStream.range(0, fields.size()))
                .distinct()
                .mapToObj(column -> new RowOrder.Key(column, false))
                .toList());
    buffer =
        new RowBuffer(
            order,
            hasPanes ? findClosedPanes(sources, _ -> SealMap.OPEN) : condition.resolve(sources),
            context.spillDirectory(),
            context.memoryBudget());
    buffer.setTerms(condition.terms());
    pending = new Rebatcher(buffer::add);
  }

  void addErrors(Batch keys, Batch errors) {
    pending.add(
        new Batch(
            errors.rowCount(),
            Stream.concat(keys.columns().stream(), errors.columns().stream()).toList()));
  }

  SlicedTask releaseErrors(Map<String, SealMap> sources) {
    return hasPanes ? SlicedTask.DONE : releaseRegion(condition.resolve(sources));
  }

  SlicedTask releasePanes(Map<String, SealMap> sources, LongUnaryOperator firstOpenPane) {
    return releaseRegion(findClosedPanes(sources, firstOpenPane));
  }

  private SlicedTask releaseRegion(ClosedRegion region) {
    pending.flush();
    int[] errorColumns = Batches.getRange(gateSize, fields.size());
    return SlicedTask.forEachSlice(
        buffer.release(region), slice -> target.emitErrors(slice.toBatch().project(errorColumns)));
  }

  private ClosedRegion findClosedPanes(
      Map<String, SealMap> sources, LongUnaryOperator firstOpenPane) {
    List<ClosedRegion.Part> parts = new ArrayList<>();
    for (ClosedRegion.Part part : condition.resolve(sources).parts()) {
      SealMap panes = part.bounds().getFirst().times().mapTimes(firstOpenPane);
      parts.add(
          new ClosedRegion.Part(
              part.keyColumns(),
              part.hasOptionalKeys(),
              List.of(new ClosedRegion.Bound(gateSize - 1, panes))));
    }
    return new ClosedRegion(parts);
  }

  RowBuffer getBuffer() {
    return buffer;
  }

  List<Field> getFields() {
    return fields;
  }

  List<String> getFieldNames() {
    return fields.stream().map(Field::name).toList();
  }

  SnapshotFormat.Contents getContents() {
    pending.flush();
    return SnapshotFormat.Contents.ofBatches(
        new Section.HeldRows(owner, STREAM, getFieldNames(), 0, Section.Spill.of(buffer)),
        buffer.getBatches());
  }

  /** Takes over the spill files of a snapshot of this shard. */
  void adoptSpill(Section.Spill spill) {
    if (spill.released() != null) {
      buffer.restoreRegion(spill.released());
      buffer.adoptRuns(spill.runs());
    }
  }
}
