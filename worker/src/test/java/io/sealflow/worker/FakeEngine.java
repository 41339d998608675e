package io.sealflow.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.engine.InheritedState;
import io.sealflow.protocol.engine.Settlement;
import io.sealflow.protocol.engine.SlicedIo;
import io.sealflow.protocol.engine.SnapshotWriter;
import io.sealflow.protocol.engine.StageEngine;
import io.sealflow.protocol.env.DiskFile;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.seal.SealStep;
import java.io.ByteArrayOutputStream;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The engine of every stage of {@link FakePipeline}. It fails on a row that a step has closed and
 * on a call during a step, which the tests see as an alarm.
 */
final class FakeEngine implements StageEngine {
  static final int CYCLE_DEPTH = 2;
  private static final int SPILL_ROW_COUNT = 20;
  private static final int SNAPSHOT_SLICE_COUNT = 5000;
  private static final int RELEASE_ROW_COUNT = 16;

  private final int stage;
  private final Context context;
  private final FakePipeline.OutputFilter filter;
  private final List<FakeRow> buffered = new ArrayList<>();
  private final List<FakeRow> unflushed = new ArrayList<>();
  private final Queue<FakeRow> releasing = new ArrayDeque<>();
  private final List<String> spillFiles = new ArrayList<>();
  private long closedTime = SealMap.OPEN;
  private long number;
  private long spillCount;
  private boolean isInStep;

  FakeEngine(int stage, Context context, FakePipeline.OutputFilter filter) {
    this.stage = stage;
    this.context = context;
    this.filter = filter;
  }

  @Override
  public void acceptRows(int feed, Batch rows) {
    assertThat(isInStep).isFalse();
    for (FakeRow row : FakeRow.fromBatch(rows)) {
      if (row.time() < closedTime) {
        throw new IllegalStateException(row + " arrived after its step");
      }
      processRow(row);
    }
    if (buffered.size() > SPILL_ROW_COUNT) {
      spillFiles.add("spill-" + spillCount++);
      try (DiskFile file = context.spillDirectory().openFile(spillFiles.getLast())) {
        assertThat(file.getSize()).isZero();
        file.write(0, ByteBuffer.wrap(FakeRow.encode(buffered)));
      }
      buffered.clear();
    }
  }

  @Override
  public void flush() {
    assertThat(isInStep).isFalse();
    emitUnflushed();
  }

  @Override
  public void beginStep(SealStep step) {
    assertThat(isInStep).isFalse();
    assertThat(unflushed).isEmpty();
    isInStep = true;
    closedTime = step.advances().getFirst().region().getMinTime();
    for (String name : spillFiles) {
      try (DiskFile file = context.spillDirectory().openFile(name)) {
        ByteBuffer bytes = ByteBuffer.allocate((int) file.getSize());
        file.read(0, bytes);
        buffered.addAll(FakeRow.decode(bytes.array()));
      }
    }
    spillFiles.clear();
    buffered.stream().filter(this::isClosed).sorted(FakeRow.ORDER).forEach(releasing::add);
    buffered.removeIf(this::isClosed);
  }

  @Override
  public boolean continueStep() {
    while (unflushed.size() < RELEASE_ROW_COUNT && !releasing.isEmpty()) {
      unflushed.add(releasing.remove().withValue(++number));
    }
    emitUnflushed();
    isInStep = !releasing.isEmpty();
    return !isInStep;
  }

  @Override
  public Settlement settleState(Set<String> components) {
    return () -> true;
  }

  @Override
  public SnapshotWriter writeSnapshot(DataOutput output) {
    assertThat(isInStep).isFalse();
    assertThat(unflushed).isEmpty();
    ByteArrayOutputStream fields = new ByteArrayOutputStream();
    SlicedIo slices =
        deferAction(() -> writeFields(new DataOutputStream(fields)))
            .andThen(() -> deferAction(() -> output.write(fields.toByteArray())));
    return new SnapshotWriter() {
      @Override
      public boolean isBlocking() {
        return fields.size() == 0;
      }

      @Override
      public boolean proceed() throws IOException {
        return slices.proceed();
      }
    };
  }

  @Override
  public SlicedIo readSnapshot(DataInput input) {
    return deferAction(() -> readFields(input));
  }

  /** Runs {@code action} after so many slices that the scheduler yields to the event loop. */
  private static SlicedIo deferAction(SlicedIo.Action action) {
    return SlicedIo.repeat(SNAPSHOT_SLICE_COUNT, () -> SlicedIo.DONE)
        .andThen(() -> SlicedIo.of(action));
  }

  private void writeFields(DataOutput output) throws IOException {
    output.writeLong(closedTime);
    output.writeLong(number);
    output.writeLong(spillCount);
    output.writeUTF(String.join(" ", spillFiles));
    byte[] rows = FakeRow.encode(buffered);
    output.writeInt(rows.length);
    output.write(rows);
  }

  private void readFields(DataInput input) throws IOException {
    closedTime = input.readLong();
    number = input.readLong();
    spillCount = input.readLong();
    Stream.of(input.readUTF().split(" ")).filter(name -> !name.isEmpty()).forEach(spillFiles::add);
    byte[] rows = new byte[input.readInt()];
    input.readFully(rows);
    buffered.addAll(FakeRow.decode(rows));
  }

  @Override
  public SlicedIo restoreSections(InheritedState inherited) {
    return SlicedIo.DONE;
  }

  @Override
  public long getWindowStateBytes() {
    return 0;
  }

  @Override
  public SlicedIo decodeState(DataInput input, Set<String> components) throws IOException {
    return SlicedIo.DONE;
  }

  @Override
  public List<String> getSpillFiles() {
    assertThat(isInStep).isFalse();
    return List.copyOf(spillFiles);
  }

  @Override
  public long getPartitionCount() {
    return 0;
  }

  @Override
  public void close() {}

  private void processRow(FakeRow row) {
    switch (stage) {
      case FakePipeline.SEALED, FakePipeline.RESEALED -> buffered.add(row.withValue(0));
      case FakePipeline.RELAY -> unflushed.add(row.withoutId());
      case FakePipeline.ORDERED -> unflushed.add(row.withValue(++number));
      case FakePipeline.INHERITED -> unflushed.add(row.withValue(row.value() + ++number));
      default -> {
        if (row.value() < CYCLE_DEPTH) {
          unflushed.add(row.withValue(row.value() + 1));
        }
      }
    }
  }

  private boolean isClosed(FakeRow row) {
    return row.time() < closedTime;
  }

  private void emitUnflushed() {
    List<FakeRow> rows =
        unflushed.stream().flatMap(row -> filter.filterRow(stage, row).stream()).toList();
    unflushed.clear();
    context.emitter().emit(stage, FakeRow.toBatch(rows));
  }
}
