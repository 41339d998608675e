package io.sealflow.engine.shard;

import io.sealflow.engine.snapshot.Section;
import io.sealflow.engine.snapshot.SnapshotFormat;
import io.sealflow.engine.snapshot.StoredTable;
import io.sealflow.operators.state.TableSnapshot;
import io.sealflow.protocol.engine.SlicedIo;
import java.util.List;

/** Restores each block of a table and discards it at once. It skips all rows. */
record DiscardingReader(SectionRestorer restorer, List<TaskRunner> runners)
    implements SnapshotFormat.SnapshotReader {
  @Override
  public SlicedIo readSection(Section section, SnapshotFormat.Blocks blocks) {
    return () -> blocks.readBlock() == null;
  }

  @Override
  public TableSnapshot.BlockSink openTable(StoredTable table) {
    TableSnapshot.BlockSink sink = restorer.openTable(table);
    return block -> {
      sink.writeBlock(block);
      runners.forEach(runner -> runner.getTables().forEach(named -> named.table().clear()));
    };
  }

  @Override
  public boolean runsUserCode() {
    return true;
  }
}
