package io.sealflow.operators.aggregate;

import io.sealflow.api.FieldType;
import io.sealflow.operators.expression.Bitmaps;
import io.sealflow.operators.expression.VectorBuilder;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.protocol.batch.Column;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds chunks to a list of accumulators, in as few passes as it can. */
final class AccumulatorLoops {
  private static final VectorBuilder NO_RESULTS = new VectorBuilder(FieldType.INT64, 0);

  private final List<Accumulator> accumulators;

  /** The indexes of the accumulators of the fused loops, in their order. */
  private final List<Integer> fusedIndexes = new ArrayList<>();

  private final List<List<RowUpdate>> groups = new ArrayList<>();
  private final Map<Boolean, List<FusedLoop>> loopsByRunning = new HashMap<>();

  /** Creates loops that also set {@code presenceFlag}, unless it is null. */
  AccumulatorLoops(List<Accumulator> accumulators, StateLayout.@Nullable Flag presenceFlag) {
    this.accumulators = accumulators;
    List<RowUpdate> updates = new ArrayList<>();
    for (int index = 0; index < accumulators.size(); index++) {
      if (accumulators.get(index) instanceof RowUpdate update) {
        fusedIndexes.add(index);
        updates.add(update);
      }
    }
    Stream.ofNullable(presenceFlag).map(RowUpdate.SetFlag::new).forEach(updates::add);
    updates.addAll(
        Collections.nCopies(
            Math.floorMod(-updates.size(), FusedLoop.UPDATE_COUNT), RowUpdate.NONE));
    updates.stream().gather(Gatherers.windowFixed(FusedLoop.UPDATE_COUNT)).forEach(groups::add);
  }

  /**
   * As {@link Accumulator#addRows} for each accumulator; {@code running} is empty, or has a builder
   * for each.
   */
  void addRows(
      Slots slots,
      AggregateState.Arguments chunk,
      List<long[]> masks,
      List<VectorBuilder> running) {
    List<Column> arguments = chunk.values();
    boolean isRunning = !running.isEmpty();
    List<FusedLoop.Operand> operands = new ArrayList<>(groups.size() * FusedLoop.UPDATE_COUNT);
    for (int index : fusedIndexes) {
      operands.add(
          new FusedLoop.Operand(
              arguments.get(index).values(),
              masks.get(index),
              isRunning ? running.get(index) : NO_RESULTS));
    }
    FusedLoop.Operand unused =
        new FusedLoop.Operand(
            NO_RESULTS.getValues(), Bitmaps.createEmpty(slots.getCount()), NO_RESULTS);
    while (operands.size() < groups.size() * FusedLoop.UPDATE_COUNT) {
      operands.add(unused);
    }
    List<FusedLoop> loops = loopsByRunning.computeIfAbsent(isRunning, this::createLoops);
    for (int group = 0; group < loops.size(); group++) {
      loops
          .get(group)
          .addRows(
              slots,
              operands.subList(
                  group * FusedLoop.UPDATE_COUNT, (group + 1) * FusedLoop.UPDATE_COUNT));
    }
    for (int index = 0;
        fusedIndexes.size() < accumulators.size() && index < accumulators.size();
        index++) {
      if (!(accumulators.get(index) instanceof RowUpdate)) {
        accumulators
            .get(index)
            .addRows(
                slots,
                arguments.get(index),
                chunk.sortKeys().get(index),
                masks.get(index),
                isRunning ? running.get(index) : null);
      }
    }
  }

  private List<FusedLoop> createLoops(boolean isRunning) {
    return groups.stream()
        .map(updates -> FusedLoop.getOrCreate(new FusedLoop.Shape(updates, isRunning)))
        .toList();
  }
}
