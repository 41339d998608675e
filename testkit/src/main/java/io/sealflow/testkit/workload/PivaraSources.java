package io.sealflow.testkit.workload;

import io.sealflow.model.Pipeline;
import io.sealflow.model.Source;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.testkit.oracle.Tuple;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Generates Pivara's six low-rate sources. Their rates are per second of event time. */
final class PivaraSources {
  private static final long MINUTE_MILLIS = 60_000;
  private static final long DAY_MILLIS = 86_400_000;
  private static final int CHARGEBACK_RATE = 200;
  private static final int REDELIVERY_SECONDS = 10;
  private static final int ANALYST_COUNT = 50;
  private static final int ATTACK_MILLIS = 10_000;

  private interface RowGenerator {
    /** Returns the event of {@code slot}, which is sent at {@code eventMillis}, or null. */
    @Nullable Tuple generateRow(long slot, long eventMillis);
  }

  private final WorkloadSettings settings;
  private final Pipeline pipeline;
  private final EventClock clock;
  private final Merchants merchants;
  private final FraudPatterns patterns;
  private final Amounts disputedAmounts;
  private final CaptureGenerator captures;

  PivaraSources(WorkloadSettings settings, Pipeline pipeline, CardEventGenerator cardEvents) {
    this.settings = settings;
    this.pipeline = pipeline;
    clock = settings.createClock();
    merchants = cardEvents.getMerchants();
    patterns = new FraudPatterns(settings, merchants);
    disputedAmounts = new Amounts(settings.seed(), "chargeback");
    captures = new CaptureGenerator(settings, cardEvents, new UsdRates(pipeline));
  }

  List<SourceLoad> createLoads() {
    return List.of(
        createLoad(
            "captures",
            captures.getSlotsPerSecond(),
            new MarkSchedule(clock, MINUTE_MILLIS, 30_000),
            captures::generateCapture),
        createLoad(
            "chargebacks",
            CHARGEBACK_RATE,
            new MarkSchedule(clock, MINUTE_MILLIS, 1_000),
            this::generateChargeback),
        createLoad("analyst_decisions", 5, null, (slot, _) -> generateDecision(slot)),
        createLoad("limit_changes", 1, null, (slot, _) -> generateLimitChange(slot)),
        createLoad("merchant_links", 1, null, (slot, _) -> generateLink(slot)),
        createLoad("card_exemptions", 2, null, this::generateExemption));
  }

  private SourceLoad createLoad(
      String name, long rate, @Nullable MarkSchedule marks, RowGenerator rows) {
    Source source = pipeline.getSource(name);
    Schedule schedule = Schedule.ofRate((double) (rate * settings.timeScale()), 0);
    SourceLoad.Generator generator =
        (producer, producerCount, from, to) -> {
          BatchBuilder builder = new BatchBuilder(source.sentSchema());
          LongStream.Builder sequences = LongStream.builder();
          for (long sequence = from; sequence < to; sequence++) {
            long slot = sequence * producerCount + producer;
            Tuple row = rows.generateRow(slot, clock.getEventMillis(schedule.getNanos(slot)));
            if (row != null) {
              builder.addRow(row.toList());
              sequences.add(sequence);
            }
          }
          return new Events(sequences.build().toArray(), builder.build());
        };
    return new SourceLoad(name, source.producers().names().size(), schedule, marks, generator);
  }

  private Tuple generateChargeback(long slot, long eventMillis) {
    RandomField delivery = createRandom("redelivery", slot);
    long age = 1 + delivery.getBelow(0, CHARGEBACK_RATE * REDELIVERY_SECONDS);
    long id = delivery.getFraction(1) < 0.02 ? Math.max(0, slot - age) : slot;
    RandomField random = createRandom("chargeback", id);
    long bits = random.getBits(0);
    long merchantId =
        random.getFraction(1) < 0.5 ? merchants.getSuspectId(bits) : merchants.sampleId(bits);
    return Tuple.of(id, eventMillis, merchantId, disputedAmounts.getCents(id));
  }

  private Tuple generateDecision(long slot) {
    RandomField random = createRandom("decision", slot);
    long analystId = 1 + random.getBelow(0, ANALYST_COUNT);
    if (slot > 0 && random.getFraction(1) < 0.05) {
      Tuple previous = generateDecision(slot - 1);
      String verdict = "release".equals(previous.get(3)) ? "confirm" : "release";
      return Tuple.of(previous.get(0), previous.get(1), analystId, verdict);
    }
    String verdict = random.getFraction(2) < 0.98 ? "release" : "confirm";
    return Tuple.of(slot, (long) merchants.sampleId(random.getBits(3)), analystId, verdict);
  }

  private Tuple generateLimitChange(long slot) {
    RandomField random = createRandom("limit", slot);
    return Tuple.of(
        (long) merchants.sampleId(random.getBits(0)), 1_000_000 + random.getBelow(1, 49_000_001));
  }

  private Tuple generateLink(long slot) {
    RandomField random = createRandom("link", slot);
    return Tuple.of(
        (long) merchants.sampleId(random.getBits(0)),
        1 + random.getBelow(1, settings.merchantCount()));
  }

  private Tuple generateExemption(long slot, long eventMillis) {
    RandomField random = createRandom("exemption", slot);
    long cardId =
        random.getFraction(0) < 0.5
            ? patterns.getAttackCardId(eventMillis - random.getBelow(1, ATTACK_MILLIS))
            : 1 + random.getBelow(1, settings.cardCount());
    return Tuple.of(cardId, Math.floorDiv(eventMillis, DAY_MILLIS) * DAY_MILLIS);
  }

  private RandomField createRandom(String name, long slot) {
    return new RandomField(RandomField.of(settings.seed(), name).getBits(slot));
  }
}
