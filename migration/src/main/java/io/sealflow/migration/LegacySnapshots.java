package io.sealflow.migration;

import io.sealflow.engine.batch.Batches;
import io.sealflow.engine.buffer.SpilledRun;
import io.sealflow.engine.snapshot.OlderSnapshots;
import io.sealflow.engine.snapshot.Section;
import io.sealflow.engine.snapshot.SnapshotFormat;
import io.sealflow.plan.Task;
import io.sealflow.protocol.engine.SlicedIo;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.wire.RecordCodec;
import java.io.DataInput;
import java.io.IOException;
import java.lang.annotation.Target;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.IntStream;

/**
 * Reads the engine snapshots of release c5113af, which identify everything by its position.
 *
 * <pre>
 * snapshot: version(4) bytes(ClosedSources) input... fold... task...
 * input:    buffer [batches(lanes) | batches(applied) batches(deferred)]
 * fold:     batches
 * task:     [operatorVersion(4) table... [stringPool]] (nextRowNumber(8) buffer)...
 * buffer:   nextFileNumber(8) count(4) bytes(SpilledRun)... batches
 * batches:  count(4) bytes(batch)...
 * </pre>
 */
public final class LegacySnapshots implements OlderSnapshots {
  private static final int VERSION = 2;
  private static final RecordCodec<ClosedSources> SOURCES_CODEC =
      RecordCodec.of(ClosedSources.class);
  private static final RecordCodec<SpilledRun> RUN_CODEC = RecordCodec.of(SpilledRun.class);

  /** The first part of a snapshot. */
  public record ClosedSources(Map<String, SealMap> regions) {}

  /**
   * Rows that have been read. They precede the state in the snapshot, but are restored after it.
   */
  private record PendingRows(Section section, Queue<byte[]> blocks) {}

  @Override
  public SlicedIo readSnapshot(int version, DataInput input, Target target) throws IOException {
    if (version != VERSION) {
      throw SnapshotFormat.createVersionException(version);
    }
    target.setClosedSources(SOURCES_CODEC.decode(Batches.readBytes(input)).regions());
    LegacyInputs inputs = new LegacyInputs(target);
    LegacyTables tables = new LegacyTables(target, input);
    List<PendingRows> rows = new ArrayList<>();
    List<Task> tasks = target.getPlan().tasks();
    return SlicedIo.forEach(inputs.getBuffers(), buffer -> readInput(buffer, input, rows))
        .andThen(
            () ->
                SlicedIo.forEach(
                    inputs.getFolds(),
                    fold -> readBatches(fold.describe(false, Section.Spill.NONE), input, rows)))
        .andThen(
            () ->
                SlicedIo.forEach(
                    IntStream.range(0, tasks.size()).boxed().toList(),
                    task ->
                        tables
                            .readOperator(task)
                            .andThen(() -> readHeldOutputs(tasks.get(task), input, rows))))
        .andThen(
            () ->
                SlicedIo.forEach(
                    rows, each -> target.readSection(each.section(), each.blocks()::poll)));
  }

  private static SlicedIo readInput(
      LegacyInputs.Group group, DataInput input, List<PendingRows> rows) throws IOException {
    List<Section> frontSections =
        switch (group.front()) {
          case NONE -> List.of();
          case LANES -> List.of(group.describe(false, Section.Spill.NONE));
          case SPECULATION ->
              List.of(
                  group.describe(true, Section.Spill.NONE),
                  group.describe(false, Section.Spill.NONE));
        };
    return readBatches(group.describe(false, readSpill(input)), input, rows)
        .andThen(
            () -> SlicedIo.forEach(frontSections, section -> readBatches(section, input, rows)));
  }

  private static SlicedIo readHeldOutputs(Task task, DataInput input, List<PendingRows> rows) {
    return SlicedIo.forEach(
        task.outputs().stream()
            .filter(output -> task.heldOutputs().containsKey(output.stream()))
            .toList(),
        output -> {
          long nextRowNumber = input.readLong();
          Section section =
              new Section.HeldRows(
                  Section.Owner.of(task),
                  output.stream(),
                  output.schema().getNames(),
                  nextRowNumber,
                  readSpill(input));
          return readBatches(section, input, rows);
        });
  }

  /** The result has no order, so the engine copies waiting rows instead of adopting their files. */
  private static Section.Spill readSpill(DataInput input) throws IOException {
    input.readLong();
    List<SpilledRun> runs = new ArrayList<>();
    for (int count = input.readInt(); count > 0; count--) {
      runs.add(RUN_CODEC.decode(Batches.readBytes(input)));
    }
    return new Section.Spill(List.of(), runs);
  }

  private static SlicedIo readBatches(Section section, DataInput input, List<PendingRows> rows)
      throws IOException {
    Queue<byte[]> blocks = new ArrayDeque<>();
    rows.add(new PendingRows(section, blocks));
    return SlicedIo.repeat(
        input.readInt(), () -> SlicedIo.of(() -> blocks.add(Batches.readBytes(input))));
  }
}
