package io.sealflow.system;

import io.sealflow.columnar.bytes.WireWriter;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.protocol.archive.Archive;
import io.sealflow.protocol.archive.ArchiveKeys;
import io.sealflow.protocol.archive.Blob;
import io.sealflow.protocol.archive.EntryObject;
import io.sealflow.protocol.archive.EntryObjectWriter;
import io.sealflow.protocol.archive.RestorePoint;
import io.sealflow.protocol.archive.SourceHistory;
import io.sealflow.protocol.archive.SourceHistory.Increment;
import io.sealflow.protocol.archive.UploadId;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.batch.Timestamps;
import io.sealflow.protocol.env.ObjectStore;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.metadata.BundleChunk;
import io.sealflow.protocol.metadata.BundleEncoding;
import io.sealflow.protocol.metadata.ClusterIdentity;
import io.sealflow.protocol.metadata.Deployment;
import io.sealflow.protocol.metadata.HistoryPosition;
import io.sealflow.protocol.metadata.MetadataRecord;
import io.sealflow.protocol.metadata.MetadataSnapshot;
import io.sealflow.protocol.metadata.SourceClosure;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.protocol.topology.Source;
import io.sealflow.protocol.topology.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Writes the part of an archive that a backtest reads, without a cluster. */
final class ArchiveBuilder {
  private static final UploadId ID = new UploadId(0, 1, 1);
  private static final int INCREMENTS_PER_PAGE = 3;
  private static final long NOW_MILLIS = CardEvents.START + 24 * CardEvents.HOUR;

  private final Archive archive;
  private final Bundle bundle;
  private final Topology topology;
  private final List<List<Increment>> increments = new ArrayList<>();
  private final List<MetadataRecord> addedRecords = new ArrayList<>();
  private long clockMillis;
  private long offset;

  ArchiveBuilder(ObjectStore store, Bundle bundle) {
    archive = new Archive(store);
    this.bundle = bundle;
    topology = new PipelineCompiler().compile(bundle).getTopology();
    topology.sources().forEach(_ -> increments.add(new ArrayList<>()));
  }

  /** Writes an object with an entry for each of {@code batches}, and a mark. */
  EntryObject writeEvents(int sourceIndex, List<Batch> batches) {
    Source source = topology.sources().get(sourceIndex);
    var writer =
        new EntryObjectWriter(
            new LogGroup(LogGroup.Kind.SOURCE, sourceIndex),
            source.seal(),
            new WireWriter(),
            NOW_MILLIS);
    for (Batch batch : batches) {
      byte[] bytes = BatchCodec.encode(Timestamps.convertPrecisions(source.schema(), batch));
      writer.addEntry(0, offset++, 0, new LogEntry.Events(0, 0, new long[0], new long[0], bytes));
    }
    writer.addEntry(0, offset++, 0, new LogEntry.Mark(SealMap.EMPTY));
    return writer
        .writeObject(archive, ArchiveKeys.getEventsPrefix(sourceIndex, 0) + ID + "." + offset)
        .join();
  }

  void addRecord(MetadataRecord record) {
    addedRecords.add(record);
  }

  void addIncrement(int source, SealMap closed, List<EntryObject> objects) {
    increments.get(source).add(new Increment(++clockMillis, closed, objects));
  }

  /** Writes the restore point; every source has {@code maxMissingTimeMillis}. */
  void writeRestorePoint(long maxMissingTimeMillis) {
    List<BundleChunk> chunks = BundleEncoding.createChunks(bundle);
    var deployment = new Deployment(topology, chunks.getFirst().fingerprint(), chunks.size());
    List<SourceClosure> closures =
        IntStream.range(0, increments.size())
            .mapToObj(
                source ->
                    new SourceClosure(
                        source, increments.get(source).getLast().closed(), new long[0], 0))
            .toList();
    List<MetadataRecord> records = new ArrayList<>(List.of(deployment, new ClusterIdentity(1)));
    records.addAll(addedRecords);
    var point =
        new RestorePoint(
            ID,
            CardEvents.START,
            clockMillis,
            HistoryPosition.UNKNOWN,
            writeSnapshot(".0", records, closures),
            writeSnapshot(".1", chunks, List.of()),
            List.of(),
            Map.of(),
            Map.of(),
            List.of(),
            List.of(),
            IntStream.range(0, increments.size())
                .mapToObj(source -> writeHistory(source, maxMissingTimeMillis))
                .toList(),
            List.of());
    archive.writeRecord(point.getKey(), RestorePoint.class, point).join();
  }

  private SourceHistory writeHistory(int source, long maxMissingTimeMillis) {
    List<SourceHistory.PageRef> pages = new ArrayList<>();
    List<Increment> rest = increments.get(source);
    while (rest.size() > INCREMENTS_PER_PAGE) {
      List<Increment> page = rest.subList(0, INCREMENTS_PER_PAGE);
      List<EntryObject> objects = page.stream().flatMap(each -> each.objects().stream()).toList();
      String key = ArchiveKeys.getPageKey(source, pages.size(), ID);
      archive.writeRecord(key, SourceHistory.Page.class, new SourceHistory.Page(page)).join();
      pages.add(
          new SourceHistory.PageRef(
              key,
              page.getLast().clockMillis(),
              objects.stream().mapToLong(EntryObject::minTimeMillis).min().orElse(Long.MAX_VALUE),
              objects.stream().mapToLong(EntryObject::maxTimeMillis).max().orElse(Long.MIN_VALUE),
              List.of()));
      rest = rest.subList(INCREMENTS_PER_PAGE, rest.size());
    }
    return new SourceHistory(
        source, pages, pages.size(), rest, maxMissingTimeMillis, List.of(), Map.of());
  }

  private Blob writeSnapshot(
      String suffix, List<? extends MetadataRecord> records, List<SourceClosure> closures) {
    var entries = records.stream().map(record -> new MetadataSnapshot.Entry(1, record)).toList();
    byte[] bytes = Archive.encodeSnapshot(new MetadataSnapshot(1, entries, 0, List.of(), closures));
    return archive.writeBlob(ArchiveKeys.METADATA + ID + suffix, bytes).join();
  }
}
