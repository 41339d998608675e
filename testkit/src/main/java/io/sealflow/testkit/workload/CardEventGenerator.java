package io.sealflow.testkit.workload;

import io.sealflow.api.FieldType;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Generates the source {@code card_events}. An event's id is its slot. Thread-safe. */
public final class CardEventGenerator {
  private static final long DISORDER_MILLIS = 200;
  private static final long REALTIME_DISORDER_MILLIS = 40;
  private static final int[] MCCS = {
    5411, 5541, 5812, 5912, 5311, 5732, 4511, 7011, 5816, 5944, 7995
  };

  /** The currencies of the first ten countries, in which cards are issued. */
  private static final int[] NATIONAL_CURRENCIES = {0, 1, 2, 3, 3, 3, 4, 5, 6, 7};

  private static final String[] CURRENCIES = CardEvent.CURRENCIES.toArray(String[]::new);
  private static final String[] COUNTRIES = CardEvent.COUNTRIES.toArray(String[]::new);
  private static final String[] CHANNELS = CardEvent.CHANNELS.toArray(String[]::new);
  private static final String[] STATUSES = CardEvent.STATUSES.toArray(String[]::new);
  private static final int FIELD_COUNT = 10;

  /** Probabilities are thresholds on 16 random bits. */
  private static final int DRAW_RANGE = 1 << 16;

  private static final int POS_THRESHOLD = (int) (0.55 * DRAW_RANGE);
  private static final int ECOM_THRESHOLD = (int) (0.95 * DRAW_RANGE);
  private static final int DECLINE_THRESHOLD = (int) (0.08 * DRAW_RANGE);
  private static final int REFUND_THRESHOLD = (int) (0.02 * DRAW_RANGE);

  /** One event in this many takes further draws, for the rare values. */
  private static final int RARE_PERIOD = 1 << 10;

  private static final double UNKNOWN_CURRENCY_SHARE = 1e-4;
  private static final double FOREIGN_COUNTRY_SHARE = 1e-5;

  // In the workload history, most events go to a range of active cards, which drifts.
  private static final int ACTIVE_EVENT_THRESHOLD = (int) (0.9 * DRAW_RANGE);
  private static final double ACTIVE_CARD_SHARE = 0.03;
  private static final int EVENTS_PER_ACTIVATED_CARD = 200;

  /** Exceeds every number of cards, so its multiples reach each card once. */
  private static final long SCATTERING_PRIME = 2_654_435_761L;

  private final boolean hasActiveCards;
  private final Schedule schedule;
  private final EventClock clock;
  private final long disorderMillis;
  private final int cardCount;
  private final Merchants merchants;
  private final Amounts amounts;
  private final @Nullable FraudPatterns patterns;
  private final RandomField merchantBits;
  private final RandomField cardBits;
  private final RandomField attributeBits;

  CardEventGenerator(WorkloadSettings settings) {
    boolean isPivara = settings.kind().isPivara();
    schedule = Schedule.ofRate((double) settings.rate(), settings.getWarmUpNanos() / 2);
    clock = settings.createClock();
    disorderMillis =
        switch (settings.kind()) {
          case PIVARA -> DISORDER_MILLIS;
          case REALTIME -> REALTIME_DISORDER_MILLIS;
          default -> DISORDER_MILLIS * settings.timeScale();
        };
    cardCount = settings.cardCount();
    hasActiveCards = settings.kind() == WorkloadKind.HISTORY;
    merchants =
        new Merchants(settings.merchantCount(), isPivara ? 0.8 : 1, settings.hotMerchantShare());
    amounts = new Amounts(settings.seed(), "card");
    patterns = isPivara ? new FraudPatterns(settings, merchants) : null;
    merchantBits = RandomField.of(settings.seed(), "card.merchant");
    cardBits = RandomField.of(settings.seed(), "card.card");
    attributeBits = RandomField.of(settings.seed(), "card.attributes");
  }

  public Schedule getSchedule() {
    return schedule;
  }

  /** Returns how far an event's time may be behind the event time at which it is scheduled. */
  public long getDisorderMillis() {
    return disorderMillis;
  }

  Merchants getMerchants() {
    return merchants;
  }

  Amounts getAmounts() {
    return amounts;
  }

  /**
   * Returns an event's merchant; cheaper than {@link #generateEvent}, and may overwrite {@code
   * scratch}.
   */
  public int getMerchantId(long eventId, CardEvent scratch) {
    return isPatternSlot(eventId)
        ? generateEvent(eventId, scratch).merchantId
        : merchants.sampleId(merchantBits.getBits(eventId));
  }

  /**
   * Returns an event's card; cheaper than {@link #generateEvent}, and may overwrite {@code
   * scratch}.
   */
  public int getCardId(long eventId, CardEvent scratch) {
    return isPatternSlot(eventId)
        ? generateEvent(eventId, scratch).cardId
        : sampleCardId(eventId, cardBits.getBits(eventId));
  }

  /** Overwrites and returns {@code event}. */
  public CardEvent generateEvent(long eventId, CardEvent event) {
    long scheduledMillis = getScheduledMillis(eventId);
    long bits = cardBits.getBits(eventId);
    long delayMillis = ((bits & 0xFFFFFFFFL) * (disorderMillis + 1)) >>> Integer.SIZE;
    event.eventId = eventId;
    event.eventTime = Math.max(clock.startMillis(), scheduledMillis - delayMillis);
    event.merchantId = merchants.sampleId(merchantBits.getBits(eventId));
    event.cardId = sampleCardId(eventId, bits);

    long attributes = attributeBits.getBits(eventId);
    int channelDraw = (char) attributes;
    event.channel =
        isBelow(POS_THRESHOLD - 1, channelDraw) + isBelow(ECOM_THRESHOLD - 1, channelDraw);
    event.status = isBelow((char) (attributes >>> 16), DECLINE_THRESHOLD);
    boolean isRefund =
        (char) (attributes >>> 32) < REFUND_THRESHOLD && event.channel != CardEvent.ATM;
    long cents = amounts.getCents(eventId);
    event.amountCents = isRefund ? -cents : cents;

    boolean isInjected =
        patterns != null
            && isPatternSlot(eventId)
            && patterns.injectPattern(scheduledMillis, event);
    event.mcc = MCCS[event.merchantId % MCCS.length];
    event.country = event.cardId % NATIONAL_CURRENCIES.length;
    event.currency = isInjected ? CardEvent.USD : NATIONAL_CURRENCIES[event.country];
    if ((attributes >>> 48) % RARE_PERIOD == 0 && !isInjected) {
      drawRareValues(new RandomField(attributes), event);
    }
    return event;
  }

  /** Implements {@link SourceLoad.Generator}. */
  Events generateEvents(int producer, int producerCount, long from, long to) {
    int rowCount = Math.toIntExact(to - from);
    long[] sequences = new long[rowCount];
    long[][] values = new long[FIELD_COUNT][];
    Arrays.setAll(values, _ -> new long[rowCount]);
    CardEvent event = new CardEvent();
    for (int row = 0; row < rowCount; row++) {
      sequences[row] = from + row;
      generateEvent((from + row) * producerCount + producer, event);
      values[0][row] = event.eventId;
      values[1][row] = event.eventTime;
      values[2][row] = event.merchantId;
      values[3][row] = event.cardId;
      values[4][row] = event.amountCents;
      values[5][row] = event.currency;
      values[6][row] = event.country;
      values[7][row] = event.mcc;
      values[8][row] = event.channel;
      values[9][row] = event.status;
    }
    return new Events(
        sequences,
        Batch.of(
            rowCount,
            Column.of(FieldType.INT64, values[0]),
            Column.of(FieldType.TIMESTAMP, values[1]),
            Column.of(FieldType.INT64, values[2]),
            Column.of(FieldType.INT64, values[3]),
            Column.of(FieldType.INT64, values[4]),
            Column.ofStrings(values[5], CURRENCIES),
            Column.ofStrings(values[6], COUNTRIES),
            Column.of(FieldType.INT64, values[7]),
            Column.ofStrings(values[8], CHANNELS),
            Column.ofStrings(values[9], STATUSES)));
  }

  private long getScheduledMillis(long eventId) {
    return clock.getEventMillis(schedule.getNanos(eventId));
  }

  private boolean isPatternSlot(long eventId) {
    return patterns != null
        && eventId > 0
        && getScheduledMillis(eventId) != getScheduledMillis(eventId - 1);
  }

  /** The workload {@code history} starts with one event for each card, in a scattered order. */
  private int sampleCardId(long eventId, long bits) {
    if (hasActiveCards && eventId < cardCount) {
      return 1 + (int) (eventId * SCATTERING_PRIME % cardCount);
    }
    if (hasActiveCards && (char) bits < ACTIVE_EVENT_THRESHOLD) {
      int activeIndex =
          AliasTable.scaleHighHalf(bits, (int) Math.ceil(ACTIVE_CARD_SHARE * cardCount));
      return 1 + (int) ((eventId / EVENTS_PER_ACTIVATED_CARD + activeIndex) % cardCount);
    }
    return 1 + AliasTable.scaleHighHalf(bits, cardCount);
  }

  /** Returns 1 if {@code value < bound} and otherwise 0, without a branch. */
  private static int isBelow(int value, int bound) {
    return (value - bound) >>> (Integer.SIZE - 1);
  }

  private static void drawRareValues(RandomField random, CardEvent event) {
    if (random.getFraction(0) < UNKNOWN_CURRENCY_SHARE * RARE_PERIOD) {
      event.currency = CardEvent.UNKNOWN_CURRENCY;
    }
    if (random.getFraction(1) < FOREIGN_COUNTRY_SHARE * RARE_PERIOD) {
      event.country = (int) random.getBelow(2, COUNTRIES.length);
    }
  }
}
