package io.sealflow.operators.state;

import io.sealflow.api.FieldType;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.engine.SlicedIo;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Moves the partitions that release c5113af kept under -0.0 to the key 0.0. A group that exists
 * under both zeros stays split only if its state has no {@link StateLayout.Merger}.
 */
public final class ZeroKeyMerger {
  private static final long NEGATIVE_ZERO = Double.doubleToLongBits(-0.0);

  private final PartitionTable table;
  private final List<StateLayout> layouts;
  private final int[] groupColumns;
  private final List<Batch> negativeKeys = new ArrayList<>();
  private final Set<Object> positiveGroups = new HashSet<>();

  /** Creates a merger for the table of {@code sharers}, whose groups have {@code groupFields}. */
  public ZeroKeyMerger(List<NamedTable> sharers, List<String> groupFields) {
    table = sharers.getFirst().table();
    layouts = sharers.stream().map(NamedTable::layout).toList();
    groupColumns =
        IntStream.range(0, table.getFields().size())
            .filter(column -> groupFields.contains(table.getFields().get(column).name()))
            .toArray();
  }

  /** Returns {@code rows} with 0.0 for each -0.0. */
  public static Batch normalizeZeros(Batch rows) {
    return new Batch(
        rows.rowCount(), rows.columns().stream().map(ZeroKeyMerger::normalizeZeros).toList());
  }

  private static Column normalizeZeros(Column column) {
    return column.type() != FieldType.FLOAT64
        ? column
        : new Column(
            column.type(),
            Arrays.stream(column.values()).map(bits -> bits == NEGATIVE_ZERO ? 0 : bits).toArray(),
            column.nulls(),
            column.dictionary());
  }

  public SlicedIo mergeKeys() {
    if (table.getFields().stream().noneMatch(field -> field.type() == FieldType.FLOAT64)) {
      return SlicedIo.DONE;
    }
    return SlicedVisit.visitPartitions(
            table, PartitionTable.SLOTS_PER_SLICE, (_, keys) -> collectKeys(keys.get()))
        .andThen(
            () -> {
              // The order of the slots differs between replicas, and a float64 sum would show it.
              negativeKeys.sort(Comparator.comparing(key -> key.getRow(0).toString()));
              return SlicedIo.forEach(negativeKeys, key -> SlicedIo.of(() -> mergeKey(key)));
            });
  }

  private void collectKeys(Batch keys) {
    Batch groups = keys.project(groupColumns);
    for (int row = 0; row < keys.rowCount(); row++) {
      if (hasFloat(keys, row, NEGATIVE_ZERO)) {
        negativeKeys.add(keys.gather(new int[] {row}, 0, 1));
      }
      if (hasFloat(groups, row, 0) && !hasFloat(groups, row, NEGATIVE_ZERO)) {
        positiveGroups.add(groups.getRow(row));
      }
    }
  }

  private static boolean hasFloat(Batch keys, int row, long bits) {
    return keys.columns().stream()
        .anyMatch(
            column ->
                column.type() == FieldType.FLOAT64
                    && !column.isNull(row)
                    && column.values()[row] == bits);
  }

  private void mergeKey(Batch key) {
    Batch targetKey = normalizeZeros(key);
    boolean hasTarget = table.find(targetKey).isPresent(0);
    boolean isSplit =
        hasTarget
            || (hasFloat(key.project(groupColumns), 0, NEGATIVE_ZERO)
                && positiveGroups.contains(targetKey.project(groupColumns).getRow(0)));
    if (isSplit && layouts.stream().anyMatch(layout -> layout.getMerger() == null)) {
      return;
    }
    Slots both = table.findOrInsert(BatchBuilder.concatenate(List.of(targetKey, key)));
    Slots target = both.select(new int[] {0});
    Slots source = both.select(new int[] {1});
    for (StateLayout layout : layouts) {
      if (hasTarget) {
        Objects.requireNonNull(layout.getMerger()).mergePartition(target, source, targetKey);
      } else {
        layout.getFields().forEach(field -> copyField(field, target, source));
      }
      Stream.ofNullable(layout.getPresenceFlag()).forEach(flag -> flag.mergeFlag(target, source));
    }
    source.removePartition(0);
  }

  private static void copyField(StateField field, Slots target, Slots source) {
    int from = source.getOffset(0) + field.index();
    int to = target.getOffset(0) + field.index();
    switch (field.kind()) {
      case WORDS ->
          System.arraycopy(source.getWords(0), from, target.getWords(0), to, field.size());
      case BITS, STRING_CODE ->
          target.getWords(0)[to] |= source.getWords(0)[from] & field.getBits().mask();
      case OBJECT -> target.setObject(0, field.index(), source.getObject(0, field.index()));
    }
  }
}
