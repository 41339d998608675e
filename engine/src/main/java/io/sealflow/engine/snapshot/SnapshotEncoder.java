package io.sealflow.engine.snapshot;

import static io.sealflow.engine.snapshot.SnapshotFormat.END;

import io.sealflow.engine.batch.Batches;
import io.sealflow.operators.state.NamedTable;
import io.sealflow.operators.state.PartitionTable;
import io.sealflow.operators.state.StateCache;
import io.sealflow.operators.state.TableSnapshot;
import io.sealflow.protocol.engine.SlicedIo;
import io.sealflow.protocol.engine.SnapshotWriter;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Writes the {@link SnapshotFormat}, one block in each slice. It blocks only for the rows. */
public final class SnapshotEncoder implements SnapshotWriter {
  /** A table of the task {@code owner}. */
  public record OwnedTable(Section.Owner owner, NamedTable named) {}

  private final DataOutput output;
  private final int featureLevel;
  private final SlicedIo slices;
  private final List<TableSnapshot> tableSnapshots = new ArrayList<>();
  private boolean isBlocking = true;

  /** Starts a snapshot. Each of {@code sections} is called when the one before it is complete. */
  public SnapshotEncoder(
      SnapshotFormat.Header header,
      List<Supplier<SnapshotFormat.Contents>> sections,
      List<OwnedTable> tables,
      StateCache cache,
      int featureLevel,
      DataOutput output)
      throws IOException {
    this.featureLevel = featureLevel;
    this.output = output;
    output.writeInt(SnapshotFormat.VERSION);
    Batches.writeBytes(SnapshotFormat.HEADER_CODEC.encode(header), output);
    slices =
        SlicedIo.forEach(sections, section -> writeSection(section.get()))
            .andThen(() -> SlicedIo.of(() -> startTables(tables)))
            .andThen(() -> SlicedIo.forEach(tableSnapshots, table -> table::writeNextBlock))
            .andThen(cache::writeColdPartitions)
            .andThen(() -> SlicedIo.of(() -> output.writeInt(END)));
  }

  @Override
  public boolean isBlocking() {
    return isBlocking;
  }

  @Override
  public boolean proceed() throws IOException {
    try {
      return slices.proceed();
    } catch (IOException | RuntimeException failure) {
      tableSnapshots.forEach(TableSnapshot::close);
      throw failure;
    }
  }

  private SlicedIo writeSection(SnapshotFormat.Contents contents) throws IOException {
    Batches.writeBytes(SnapshotFormat.SECTION_CODEC.encode(contents.section()), output);
    return () -> {
      byte[] block = contents.blocks().get();
      if (block == null) {
        output.writeInt(END);
      } else {
        Batches.writeBytes(block, output);
      }
      return block == null;
    };
  }

  private void startTables(List<OwnedTable> tables) throws IOException {
    output.writeInt(END);
    Map<PartitionTable, List<OwnedTable>> sharersByTable = new LinkedHashMap<>();
    for (OwnedTable table : tables) {
      sharersByTable.computeIfAbsent(table.named.table(), _ -> new ArrayList<>()).add(table);
    }
    for (List<OwnedTable> sharers : sharersByTable.values()) {
      List<NamedTable> named = sharers.stream().map(OwnedTable::named).toList();
      List<StoredTable.Member> members = new ArrayList<>();
      for (NamedTable.Description description : NamedTable.describeSharers(named)) {
        OwnedTable sharer = sharers.get(members.size());
        members.add(new StoredTable.Member(sharer.owner, sharer.named.name(), description));
      }

      int tableIndex = tableSnapshots.size();
      tableSnapshots.add(
          new TableSnapshot(named, featureLevel, block -> writeBlock(tableIndex, block)));
      StoredTable stored = new StoredTable(members, tableSnapshots.getLast().getFiles());
      Batches.writeBytes(SnapshotFormat.TABLE_CODEC.encode(stored), output);
    }

    output.writeInt(END);
    isBlocking = false;
  }

  private void writeBlock(int tableIndex, byte[] block) throws IOException {
    output.writeInt(tableIndex);
    Batches.writeBytes(block, output);
  }
}
