package io.sealflow.engine.shard;

import io.sealflow.engine.batch.Batches;
import io.sealflow.engine.progress.ClosedRegion;
import io.sealflow.engine.progress.ClosingCondition;
import io.sealflow.engine.snapshot.Section;
import io.sealflow.engine.snapshot.SnapshotFormat;
import io.sealflow.operators.OperatorFactory;
import io.sealflow.operators.custom.CallbackHashes;
import io.sealflow.operators.row.Rows;
import io.sealflow.plan.Task;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.engine.CallbackFilter;
import io.sealflow.protocol.id.PoisonRecord;
import io.sealflow.protocol.seal.SealMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Keeps poison records that lie before the switch point for the corrected jar. A fold applies rows
 * after they have arrived, and the point of an unordered shard merges the input of several runs.
 */
final class DeferredRecords {
  private final Member member;

  /** A fold defers all records with these hashes, another input one for each element. */
  private final List<Long> hashes;

  private final BitSet readColumns;
  private final List<String> fields;
  private final int[] inputColumns;
  private final InputPort port;
  private final ClosingCondition condition;
  private final List<Batch> batches = new ArrayList<>();

  private DeferredRecords(Member member, List<Long> hashes, BitSet readColumns) {
    this.member = member;
    this.hashes = new ArrayList<>(hashes);
    this.readColumns = readColumns;
    fields = member.runner().getDeliveredFields(member.input());
    inputColumns = fields.stream().mapToInt(member.getSchema()::requireIndex).toArray();
    port = new InputPort(member, new Layout(fields, List.of()), 0);
    condition =
        ClosingCondition.of(member.input().waitTerms(), fields, List.of(member.getSchema()));
  }

  /**
   * Returns nothing if {@code filter} defers no record of {@code member}, or its rows are sorted.
   */
  static Optional<DeferredRecords> create(
      Member member, CallbackFilter filter, OperatorFactory factory) {
    List<PoisonRecord> records =
        switch (member.input().handling()) {
          case FOLD -> filter.getDeferredRecords();
          case IMMEDIATE, UNSEALED_READ -> filter.getSingleDeferredRecords();
          case SORT, READ -> List.of();
        };
    List<Long> hashes =
        records.stream()
            .filter(record -> record.component().equals(member.runner().getTask().getName()))
            .map(PoisonRecord::getArgumentHash)
            .toList();
    return hashes.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new DeferredRecords(member, hashes, factory.getReadColumns(member.input().index())));
  }

  private boolean isFold() {
    return member.input().handling() == Task.Handling.FOLD;
  }

  /** Keeps the poison records among {@code rows}, and returns the others. */
  Rows admitRows(Rows rows) {
    Rows read = rows.retainColumns(readColumns);
    boolean[] isDeferred = new boolean[rows.getRowCount()];
    for (int row = 0; row < isDeferred.length; row++) {
      Long hash = CallbackHashes.hashRecord(member.input().index(), read, row);
      isDeferred[row] = isFold() ? hashes.contains(hash) : hashes.remove(hash);
    }
    int[] deferred = Batches.findRows(isDeferred, true);
    if (deferred.length > 0) {
      batches.add(rows.project(inputColumns).toBatch().gather(deferred, 0, deferred.length));
    }
    return rows.filter(Batches.findRows(isDeferred, false));
  }

  /** Passes on the records that cannot wait, because {@code sources} close their partitions. */
  void releaseRows(Map<String, SealMap> sources, Consumer<Rows> consumer) {
    if (!isFold()) {
      return;
    }
    ClosedRegion region = condition.resolve(sources);
    batches.replaceAll(
        batch -> {
          boolean[] isClosed = region.findClosed(batch);
          consumer.accept(port.selectRows(Batches.select(batch, Batches.findRows(isClosed, true))));
          return Batches.select(batch, Batches.findRows(isClosed, false));
        });
    batches.removeIf(batch -> batch.rowCount() == 0);
  }

  SnapshotFormat.Contents getContents() {
    return SnapshotFormat.Contents.ofBatches(
        new Section.WaitingRows(List.of(member.describe(0)), fields, false, Section.Spill.NONE),
        batches.stream().<Supplier<Batch>>map(batch -> () -> batch).toList());
  }
}
