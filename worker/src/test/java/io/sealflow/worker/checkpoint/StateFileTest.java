package io.sealflow.worker.checkpoint;

import static io.sealflow.worker.checkpoint.CheckpointWrites.SYNC_INTERVAL_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.protocol.engine.CorruptFileException;
import io.sealflow.protocol.engine.SlicedIo;
import io.sealflow.protocol.engine.SnapshotWriter;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import io.sealflow.worker.checkpoint.Manifest.StoredFile;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StateFileTest {
  private static final String NAME = "state";
  private static final List<Long> VALUES = LongStream.range(0, 100_000).boxed().toList();

  private final Simulation simulation = new Simulation(0);
  private final SimulatedNode node = simulation.addNode(1, NodeRole.WORKER, _ -> {});
  private final Disk directory = node.getContext().disk();
  private final List<Long> decodedValues = new ArrayList<>();

  @Test
  void readerReturnsTheWrittenValues() throws IOException {
    createReader().complete();
    assertThat(decodedValues).isEqualTo(VALUES);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3, 4, 1000, 90_000})
  void decoderSeesNoByteThatIsDamagedBetweenSlices(int sliceCount) throws IOException {
    SlicedIo reader = createReader();
    for (int slice = 0; slice < sliceCount; slice++) {
      assertThat(reader.proceed()).isFalse();
    }
    node.getDisk().corrupt(NAME, Long.BYTES * (VALUES.size() - 1L));
    assertThatThrownBy(reader::complete).isInstanceOf(CorruptFileException.class);
    assertThat(decodedValues).isEqualTo(VALUES.subList(0, decodedValues.size()));
  }

  @Test
  void writerLeavesNoFileIfTheDiskFillsBetweenSlices() {
    assertThat(writeFile(() -> directory.listNames().isEmpty() ? Long.MAX_VALUE : 0)).isNull();
    assertThat(directory.listNames()).isEmpty();
  }

  /** A sync of all pieces at once would stall the journals on a slow disk. */
  @Test
  void blockingWriterFlushesOnePieceAtATime() {
    List<Long> flushedEnds = new ArrayList<>();
    long initialSyncCount = node.getDisk().getSyncCount();

    writeFile(
        Collections.nCopies((int) (3 * SYNC_INTERVAL_BYTES / Long.BYTES), 0L),
        () -> Long.MAX_VALUE,
        flushedEnds::add);

    assertThat(node.getDisk().getSyncCount() - initialSyncCount).isEqualTo(1);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(flushedEnds)
        .containsExactly(SYNC_INTERVAL_BYTES, 2 * SYNC_INTERVAL_BYTES, 3 * SYNC_INTERVAL_BYTES);
  }

  private SlicedIo createReader() {
    return StateFileReader.readFile(
        directory,
        Objects.requireNonNull(writeFile(() -> Long.MAX_VALUE)),
        input ->
            SlicedIo.repeat(
                VALUES.size(), () -> SlicedIo.of(() -> decodedValues.add(input.readLong()))));
  }

  private @Nullable StoredFile writeFile(LongSupplier usableBytes) {
    return writeFile(VALUES, usableBytes, _ -> {});
  }

  private @Nullable StoredFile writeFile(
      List<Long> values, LongSupplier usableBytes, LongConsumer onSynced) {
    StateFileWriter writer =
        new StateFileWriter(
            directory,
            NAME,
            usableBytes,
            output ->
                new SnapshotWriter() {
                  private final SlicedIo slices =
                      SlicedIo.forEach(values, value -> SlicedIo.of(() -> output.writeLong(value)));

                  @Override
                  public boolean isBlocking() {
                    return true;
                  }

                  @Override
                  public boolean proceed() throws IOException {
                    return slices.proceed();
                  }
                },
            onSynced);
    boolean isComplete = false;
    while (!isComplete) {
      isComplete = writer.writeSlice();
    }
    return writer.getFile();
  }
}
