package io.sealflow.engine.shard;

import io.sealflow.engine.snapshot.Section;
import io.sealflow.engine.snapshot.SnapshotFormat;
import io.sealflow.engine.snapshot.StoredTable;
import io.sealflow.operators.state.FileRestorer;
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
  public SnapshotFormat.TableReader openTable(StoredTable table) {
    SnapshotFormat.TableReader reader = restorer.openTable(table, FileRestorer.Mode.DECODED);
    return new SnapshotFormat.TableReader(
        () -> {
          clearTables();
          return reader.files().proceed();
        },
        block -> {
          reader.blocks().writeBlock(block);
          clearTables();
        });
  }

  private void clearTables() {
    runners.forEach(runner -> runner.getTables().forEach(named -> named.table().clear()));
  }

  @Override
  public boolean runsUserCode() {
    return true;
  }
}
