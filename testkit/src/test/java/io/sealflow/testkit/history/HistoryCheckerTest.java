package io.sealflow.testkit.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.testkit.history.HistoryRecord.Delivery;
import io.sealflow.testkit.history.HistoryRecord.Mark;
import io.sealflow.testkit.history.HistoryRecord.Reread;
import io.sealflow.testkit.history.HistoryRecord.Session;
import io.sealflow.testkit.oracle.OracleResult;
import io.sealflow.testkit.oracle.Tuple;
import io.sealflow.testkit.verify.SavedEvents;
import io.sealflow.testkit.workload.TestWorkloads;
import io.sealflow.testkit.workload.Workload;
import io.sealflow.testkit.workload.WorkloadKind;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Plants one fault at a time in a correct history. */
class HistoryCheckerTest {
  private static final String SOURCE = Workload.CARD_EVENTS;
  private static final Workload WORKLOAD = TestWorkloads.createSmall(WorkloadKind.MAIN, 1);
  private static final SavedEvents SAVED = SavedEvents.ofCompleteRun(WORKLOAD);
  private static final OracleResult RESULT =
      TestWorkloads.createOracle(WORKLOAD, SAVED).evaluatePipeline();
  private static final long MARK_NANOS = 100;
  private static final long DELIVERY_NANOS = 200;

  @TempDir Path directory;
  private final List<HistoryRecord> records = new ArrayList<>();

  @BeforeEach
  void recordCorrectRun() {
    long[] counts = SAVED.getCounts(SOURCE);
    for (int producer = 0; producer < counts.length; producer++) {
      // The first session crashes with 10 events in flight, of which 5 are saved.
      records.add(new Session(SOURCE, producer, 0, 0, 10, 20, 0));
      records.add(new Session(SOURCE, producer, 1, 15, counts[producer], counts[producer], 0));
      records.add(new Mark(SOURCE, producer, MARK_NANOS, Long.MAX_VALUE));
    }
    addDelivery("hourly_totals", 0, RESULT.getRows("hourly_totals"));
    addDelivery("fraud_holds", 0, RESULT.getRows("fraud_holds"));
  }

  @Test
  void acceptsACorrectHistory() throws IOException {
    Verdict verdict = HistoryChecker.checkFile(writeHistory());
    assertThat(verdict.violations()).isEmpty();
    assertThat(verdict.savedEvents()).isEqualTo(22_000);
  }

  @Test
  void acceptsAHistoryOfFormatVersion2() throws IOException {
    Path file = writeHistory();
    byte[] bytes = Files.readAllBytes(file);
    ByteBuffer.wrap(bytes).putInt(Integer.BYTES, 2);
    Files.write(file, bytes);

    assertThat(HistoryChecker.checkFile(file).verified()).isTrue();
  }

  @Test
  void reportsALostAcknowledgedEvent() throws IOException {
    records.set(0, new Session(SOURCE, 0, 0, 0, 16, 20, 0));
    assertViolation("16 events were acknowledged, but only 15 are saved");
  }

  @Test
  void reportsAnEventThatWasNeverSent() throws IOException {
    records.set(0, new Session(SOURCE, 0, 0, 0, 10, 14, 0));
    assertViolation("15 events are saved, but only 14 were sent");
  }

  @Test
  void reportsARefusedValidEvent() throws IOException {
    records.set(0, new Session(SOURCE, 0, 0, 0, 10, 20, 1));
    assertViolation("1 valid events of open windows were refused");
  }

  @Test
  void reportsASavedEventThatIsMissingFromItsWindow() throws IOException {
    long count = SAVED.getCounts(SOURCE)[0] + 3;
    records.set(1, new Session(SOURCE, 0, 1, 15, count, count, 0));
    assertViolation("expected records are missing");
  }

  @Test
  void reportsARecordThatIsEmittedTwice() throws IOException {
    addDelivery("fraud_holds", 1, RESULT.getRows("fraud_holds").subList(0, 1));
    assertViolation("1 records are unexpected");
  }

  @Test
  void reportsAnEntryThatIsDeliveredTwice() throws IOException {
    addDelivery("fraud_holds", 0, List.of());
    assertViolation("was delivered after entry 0");
  }

  @Test
  void reportsOutputBeforeTheLastMarkUnlessThatProducerHadDeparted() throws IOException {
    records.set(2, new Mark(SOURCE, 0, DELIVERY_NANOS + 1, Long.MAX_VALUE));
    assertViolation("delivered before producer card_events/0 sealed it");
    records.add(new HistoryRecord.Departure(SOURCE, 0, MARK_NANOS));
    assertThat(HistoryChecker.checkFile(writeHistory()).violations()).isEmpty();
  }

  @Test
  void reportsOutputThatChangedAfterItsDelivery() throws IOException {
    Reread last = (Reread) records.removeLast();
    records.add(
        new Reread(
            last.sink(),
            last.entry(),
            encodeRows(last.sink(), RESULT.getRows(last.sink()).reversed())));
    assertViolation("differs from the delivered records");
  }

  @Test
  void reportsAnAcceptedLateEvent() throws IOException {
    records.add(new HistoryRecord.Probe("a late event", "WINDOW_SEALED", "an acknowledgement"));
    assertViolation("expected WINDOW_SEALED");
  }

  @Test
  void refusesDamagedTruncatedAndNewerFiles() throws IOException {
    Path file = writeHistory();
    byte[] bytes = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(bytes, 8));
    assertThatThrownBy(() -> HistoryChecker.checkFile(file)).hasMessageContaining("incomplete");
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);
    assertThatThrownBy(() -> HistoryChecker.checkFile(file)).hasMessageContaining("damaged");
    bytes[7] = 99;
    Files.write(file, bytes);
    assertThatThrownBy(() -> HistoryChecker.checkFile(file))
        .hasMessageContaining("format version 99");
  }

  private void addDelivery(String sink, long offset, List<Tuple> rows) {
    LogPosition entry = new LogPosition(new LogGroup(LogGroup.Kind.OUTPUT, 0).getLog(0), offset);
    records.add(new Delivery(sink, entry, DELIVERY_NANOS, encodeRows(sink, rows)));
    records.add(new Reread(sink, entry, encodeRows(sink, rows)));
  }

  private static byte[] encodeRows(String sink, List<Tuple> rows) {
    return BatchCodec.encode(
        Tuple.buildBatch(WORKLOAD.getPipeline().getStreamSchemas().get(sink), rows));
  }

  private Path writeHistory() throws IOException {
    Path file = directory.resolve("history");
    try (HistoryFile history = new HistoryFile(file)) {
      history.appendRecord(new HistoryRecord.Start(WORKLOAD.getSettings()));
      records.forEach(history::appendRecord);
      history.appendRecord(new HistoryRecord.End(true));
    }
    return file;
  }

  private void assertViolation(String text) throws IOException {
    Verdict verdict = HistoryChecker.checkFile(writeHistory());
    assertThat(verdict.verified()).isFalse();
    assertThat(verdict.violations()).anyMatch(violation -> violation.contains(text));
  }
}
