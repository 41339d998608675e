package io.sealflow.engine.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.engine.TestDisks;
import io.sealflow.operators.state.StateCache;
import io.sealflow.protocol.engine.ShardRange;
import io.sealflow.protocol.engine.SlicedIo;
import io.sealflow.protocol.engine.StateExecutors;
import io.sealflow.protocol.wire.SoftwareRelease;
import io.sealflow.store.budget.NodeBudget;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class SnapshotFormatTest {
  private static final int BLOCK_BYTES = 1000;

  @Test
  void inheritedRowsAreNotReadAhead() throws IOException {
    Queue<byte[]> written = new ArrayDeque<>(Collections.nCopies(3, new byte[BLOCK_BYTES]));
    var contents =
        new SnapshotFormat.Contents(
            new Section.WaitingRows(List.of(), List.of(), false, Section.Spill.NONE),
            written::poll);
    var bytes = new ByteArrayOutputStream();
    new SnapshotEncoder(
            new SnapshotFormat.Header(new ShardRange(0, 1), Map.of(), List.of(), false, List.of()),
            List.of(() -> contents),
            List.of(),
            new StateCache(
                TestDisks.createDisk(), new NodeBudget(Long.MAX_VALUE), StateExecutors.INLINE),
            SoftwareRelease.CURRENT.maxLevel(),
            new DataOutputStream(bytes))
        .complete();
    var input = new DataInputStream(new ByteArrayInputStream(bytes.toByteArray()));
    int version = input.readInt();
    SnapshotFormat.readHeader(input, version);
    List<Integer> unreadBlockCounts = new ArrayList<>();

    SnapshotFormat.readInheritedContents(
            input,
            version,
            new SnapshotFormat.SnapshotReader() {
              @Override
              public SlicedIo readSection(Section section, SnapshotFormat.Blocks blocks)
                  throws IOException {
                while (blocks.readBlock() != null) {
                  unreadBlockCounts.add(input.available() / BLOCK_BYTES);
                }
                return SlicedIo.DONE;
              }

              @Override
              public SnapshotFormat.TableReader openTable(StoredTable table) {
                throw new AssertionError("the snapshot has no table");
              }

              @Override
              public boolean runsUserCode() {
                return false;
              }
            })
        .complete();

    assertThat(unreadBlockCounts).containsExactly(2, 1, 0);
  }
}
