package io.sealflow.engine.shard;

import io.sealflow.engine.batch.Batches;
import io.sealflow.engine.progress.ClosedRegion;
import io.sealflow.engine.progress.ClosingCondition;
import io.sealflow.engine.snapshot.Section;
import io.sealflow.engine.snapshot.SnapshotFormat;
import io.sealflow.operators.custom.CallbackHashes;
import io.sealflow.operators.row.Rows;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.seal.SealMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Keeps the poison records of a fold for the corrected jar. A fold applies rows after they have
 * arrived, so its poison record may lie before the switch point.
 */
final class DeferredRecords {
  private final Member member;
  private final Set<Long> hashes;
  private final BitSet readColumns;
  private final List<String> fields;
  private final int[] inputColumns;
  private final InputPort port;
  private final ClosingCondition condition;
  private final List<Batch> batches = new ArrayList<>();

  DeferredRecords(Member member, Set<Long> hashes, BitSet readColumns) {
    this.member = member;
    this.hashes = hashes;
    this.readColumns = readColumns;
    fields = member.runner().getDeliveredFields(member.input());
    inputColumns = fields.stream().mapToInt(member.getSchema()::requireIndex).toArray();
    port = new InputPort(member, new Layout(fields, List.of()), 0);
    condition =
        ClosingCondition.of(member.input().waitTerms(), fields, List.of(member.getSchema()));
  }

  /** Keeps the poison records among {@code rows}, and returns the others. */
  Rows admitRows(Rows rows) {
    Rows read = rows.retainColumns(readColumns);
    boolean[] isDeferred = new boolean[rows.getRowCount()];
    for (int row = 0; row < isDeferred.length; row++) {
      isDeferred[row] =
          hashes.contains(CallbackHashes.hashRecord(member.input().index(), read, row));
    }
    int[] deferred = Batches.findRows(isDeferred, true);
    if (deferred.length > 0) {
      batches.add(rows.project(inputColumns).toBatch().gather(deferred, 0, deferred.length));
    }
    return rows.filter(Batches.findRows(isDeferred, false));
  }

  /** Passes on the records that cannot wait, because {@code sources} close their partitions. */
  void releaseRows(Map<String, SealMap> sources, Consumer<Rows> consumer) {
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
