import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;

/** Generates the input. Its results do not depend on the timing of a run. */
final class Input {
  /** One call of a producer. {@code DRAIN} waits until all earlier calls have had their effects. */
  record Call(String action, String source, String producer, List<Object> values) {
    static final Call DRAIN = new Call("drain", "", "", List.of());
  }

  private static final long START_MILLIS = 1_767_225_600_000L;
  private static final long MINUTE_MILLIS = 60_000;
  private static final long HOUR_MILLIS = 60 * MINUTE_MILLIS;
  private static final int MERCHANT_COUNT = 40;
  private static final int PAYMENTS_PER_MINUTE = 30;
  private static final List<String> PAYMENT_PRODUCERS = List.of("first", "second");
  private static final List<String> CURRENCIES = List.of("USD", "EUR", "JPY", "CHF");

  private final Random random = new Random(1);
  private List<Call> calls = new ArrayList<>();
  private int minute;
  private long eventId;
  private long readingId;

  /** Returns the calls that were added since the last invocation. */
  List<Call> takeCalls() {
    List<Call> taken = calls;
    calls = new ArrayList<>();
    return taken;
  }

  /** Adds limits that arrive before the next payments, but have a later event time. */
  Input addLimits() {
    calls.add(Call.DRAIN);
    for (long merchant = 0; merchant < MERCHANT_COUNT; merchant += 1 + random.nextInt(2)) {
      long time = START_MILLIS + 5 * HOUR_MILLIS + minute;
      addCall("send", "limits", "only", merchant, time, random.nextLong(100_000));
    }
    calls.add(Call.DRAIN);
    return this;
  }

  Input addReadings(int count) {
    for (int index = 0; index < count; index++, readingId++) {
      addCall("send", "readings", "only", readingId, START_MILLIS + readingId, readingId / 500);
    }
    return this;
  }

  /** Adds the events of the next minutes. The seals stay behind, so some rows always wait. */
  Input addMinutes(int count) {
    for (int index = 0; index < count; index++, minute++) {
      long time = START_MILLIS + minute * MINUTE_MILLIS;
      for (int payment = 0; payment < PAYMENTS_PER_MINUTE; payment++) {
        addPayment(time + random.nextLong(MINUTE_MILLIS));
      }
      for (int command = 0; command < 4; command++) {
        long hour = START_MILLIS + random.nextInt(3) * HOUR_MILLIS;
        addCall("send", "commands", "only", drawMerchant(), random.nextLong(10), hour);
        addCall("send", "order_lines", "only", minute + random.nextLong(9), random.nextLong(9));
      }
      if (minute % 5 == 4) {
        addCall("seal", "payments", "first", time - 90_000);
        addCall("seal", "payments", "second", time - 20_000);
        addCall("seal", "captures", "only", time - 5 * MINUTE_MILLIS);
        addCall("seal", "limits", "only", time);
        addCall("seal_keys", "order_lines", "only", minute - 3L, (long) minute);
      }
    }
    return this;
  }

  Input addFinalSeals() {
    PAYMENT_PRODUCERS.forEach(producer -> addCall("seal_all", "payments", producer));
    for (String source : List.of("limits", "captures", "order_lines", "readings")) {
      addCall("seal_all", source, "only");
    }
    calls.add(Call.DRAIN);
    return this;
  }

  /** Adds {@code count} events of the source {@code events}, with the amounts 0 to 6. */
  Input addEvents(int count, int accountCount) {
    for (int index = 0; index < count; index++, eventId++) {
      addEvent(eventId, eventId % accountCount, eventId / accountCount % 7);
    }
    return this;
  }

  /** Adds refunds of earlier events, and large amounts at the times of those. */
  Input addEventsOfOpenWindows(int count) {
    for (int index = 0; index < count; index++) {
      long id = random.nextLong(eventId);
      addCall("send", "refunds", "only", id, getEventTime(id));
      addEvent(id, random.nextInt(1_000), 100);
    }
    return this;
  }

  Input addPoisonRecord() {
    addEvent(eventId++, 3, -1);
    return addEventSeal();
  }

  Input addSkips(long count) {
    addCall("skip_records", "", "", count);
    return this;
  }

  Input addEventSeal() {
    addCall("seal", "events", "only", getEventTime(eventId));
    return this;
  }

  Input addEnd(String source) {
    addCall("seal_all", source, "only");
    return this;
  }

  private void addEvent(long id, long accountId, long amount) {
    addCall("send", "events", "only", id, getEventTime(id), accountId, amount);
  }

  private static long getEventTime(long id) {
    return START_MILLIS + 10 * id;
  }

  private void addPayment(long time) {
    long merchant = drawMerchant();
    long amount = random.nextLong(-3_000, 10_000);
    addCall(
        "send",
        "payments",
        PAYMENT_PRODUCERS.get(random.nextInt(2)),
        ++eventId,
        time,
        merchant,
        "card-" + random.nextInt(300),
        amount,
        CURRENCIES.get(random.nextInt(CURRENCIES.size())),
        random.nextInt(4) == 0 ? null : "terminal-" + random.nextInt(9));
    if (amount > 8_500 && random.nextBoolean()) {
      addCall("send", "captures", "only", eventId, time, merchant);
    }
  }

  /** Low ids are more frequent. */
  private long drawMerchant() {
    return random.nextInt(1 + random.nextInt(MERCHANT_COUNT));
  }

  private void addCall(String action, String source, String producer, Object... values) {
    calls.add(new Call(action, source, producer, Arrays.asList(values)));
  }
}
