package io.sealflow.verifier;

import io.sealflow.api.Codec;
import io.sealflow.api.Component;
import io.sealflow.api.Configuration;
import io.sealflow.api.DoubleSlot;
import io.sealflow.api.Input;
import io.sealflow.api.InputField;
import io.sealflow.api.ListSlot;
import io.sealflow.api.LongSlot;
import io.sealflow.api.MapSlot;
import io.sealflow.api.MergeableComponent;
import io.sealflow.api.Output;
import io.sealflow.api.Row;
import io.sealflow.api.State;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Calendar;
import java.util.Currency;
import java.util.GregorianCalendar;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.TimeZone;
import java.util.function.Function;
import java.util.function.Supplier;

/** Components whose annotations in {@link VerifierTest} are wrong, or right only after a filter. */
public final class PlantedComponents {
  private PlantedComponents() {}

  /** The handles that all planted components use. */
  public abstract static class Base implements Component {
    InputField amount;
    InputField ratio;
    InputField hour;
    LongSlot total;
    LongSlot flag;
    DoubleSlot floatTotal;
    Output out;

    @Override
    public void configure(Configuration configuration) {
      Input events = configuration.getInput("events");
      amount = events.getField("amount");
      ratio = events.getField("ratio");
      hour = events.getField("hour");
      total = configuration.declareLong();
      flag = configuration.declareLong();
      floatTotal = configuration.declareDouble();
      out = configuration.getOutput("out");
    }

    void emitValue(double value) {
      out.setDouble(out.getField("value"), value).emit();
    }

    /** Adds the record, and returns true the first time that the total reaches the limit. */
    boolean crossLimit(Row row, State state) {
      state.setLong(total, state.getLong(total) + row.getLong(amount));
      boolean isCrossing = state.getLong(total) >= 5_000_000 && state.getLong(flag) == 0;
      state.setLong(flag, isCrossing ? 1 : state.getLong(flag));
      return isCrossing;
    }
  }

  /** Monotone only without refunds. */
  public static class Threshold extends Base {
    @Override
    public void onRecord(Row row, State state) {
      if (crossLimit(row, state)) {
        emitValue(1);
      }
    }
  }

  /** The total at the crossing depends on the order. */
  public static class AlertWithTotal extends Base {
    @Override
    public void onRecord(Row row, State state) {
      if (crossLimit(row, state)) {
        emitValue(state.getLong(total));
      }
    }
  }

  /** Float addition is not associative. */
  public static class FloatSum extends Base {
    @Override
    public void onRecord(Row row, State state) {
      state.setDouble(floatTotal, state.getDouble(floatTotal) + row.getDouble(ratio));
    }

    @Override
    public void onClose(State state) {
      emitValue(state.getDouble(floatTotal));
    }
  }

  /** The order of a list is that of the records. */
  public static class FirstListed extends Base {
    private ListSlot<Long> amounts;

    @Override
    public void configure(Configuration configuration) {
      super.configure(configuration);
      amounts = configuration.declareList("amounts", Codec.LONG);
    }

    @Override
    public void onRecord(Row row, State state) {
      state.getList(amounts).add(row.getLong(amount));
    }

    @Override
    public void onClose(State state) {
      emitValue(state.getList(amounts).getFirst());
    }
  }

  /** The order of a map is that of its keys. Its values are long enough to need several pages. */
  public static class FirstMapped extends Base implements MergeableComponent {
    private MapSlot<Long, String> amounts;

    @Override
    public void configure(Configuration configuration) {
      super.configure(configuration);
      amounts = configuration.declareMap("amounts", Codec.LONG, Codec.STRING);
    }

    @Override
    public void onRecord(Row row, State state) {
      state.getMap(amounts).put(row.getLong(amount), "x".repeat(1000));
    }

    @Override
    public void merge(State target, State source) {
      target.getMap(amounts).putAll(source.getMap(amounts));
    }

    @Override
    public void onClose(State state) {
      emitValue(state.getMap(amounts).keySet().iterator().next());
    }
  }

  /** Merges by replacing instead of adding. */
  public static class WrongMerge extends Base implements MergeableComponent {
    @Override
    public void onRecord(Row row, State state) {
      state.setLong(total, state.getLong(total) + 1);
    }

    @Override
    public void onClose(State state) {
      emitValue(state.getLong(total));
    }

    @Override
    public void merge(State target, State source) {
      target.setLong(total, source.getLong(total));
    }
  }

  /** Emits only recent events, which looks deterministic on any one day. */
  public static class ClockRead extends Base {
    @Override
    public void onRecord(Row row, State state) {
      if (System.currentTimeMillis() - row.getLong(hour) < 86_400_000) {
        emitValue(1);
      }
    }
  }

  /** Reads the clock through java.time. */
  public static class DateRead extends Base {
    @Override
    public void onRecord(Row row, State state) {
      emitValue(LocalDate.now(ZoneOffset.UTC).getYear());
    }
  }

  /** Is correct: the calls that look up zones are rewritten, but read no clock. */
  public static class ZoneLookup extends Base {
    @Override
    public void onRecord(Row row, State state) {
      emitValue(TimeZone.getTimeZone("Asia/Tokyo").getOffset(0));
      emitValue(ZoneId.getAvailableZoneIds().size());
    }
  }

  /** Reads the clock through a factory of calendars. */
  public static class CalendarRead extends Base {
    @Override
    public void onRecord(Row row, State state) {
      emitValue(Calendar.getInstance().get(Calendar.YEAR));
    }
  }

  /** Reads the clock through a constructor of calendars. */
  public static class NewCalendarRead extends Base {
    @Override
    public void onRecord(Row row, State state) {
      emitValue(new GregorianCalendar(TimeZone.getDefault(), Locale.ROOT).get(Calendar.YEAR));
    }
  }

  /** Reads the clock through a method reference. */
  public static class MethodReferenceRead extends Base {
    @Override
    public void onRecord(Row row, State state) {
      Function<ZoneOffset, LocalDate> today = LocalDate::now;
      emitValue(today.apply(ZoneOffset.UTC).getYear());
    }
  }

  /** Reads the clock through a constructor reference. */
  public static class ConstructorReferenceRead extends Base {
    @Override
    public void onRecord(Row row, State state) {
      Supplier<Calendar> today = GregorianCalendar::new;
      emitValue(today.get().get(Calendar.YEAR));
    }
  }

  /** Samples at random. */
  public static class RandomSample extends Base {
    @Override
    public void onRecord(Row row, State state) {
      emitValue(Math.random());
    }
  }

  /** The order of the set differs between processes, but not between runs in one. */
  public static class EnumOrder extends Base {
    private enum Tier {
      FIRST,
      SECOND,
      THIRD,
      FOURTH,
      FIFTH,
      SIXTH
    }

    @Override
    public void onRecord(Row row, State state) {
      emitValue(new HashSet<>(List.of(Tier.values())).toString().hashCode());
    }
  }

  /** All copies of this class share the currency, whose hash code differs between processes. */
  public static class CurrencyHash extends Base {
    @Override
    public void onRecord(Row row, State state) {
      emitValue(Currency.getInstance("EUR").hashCode());
    }
  }

  /** Moves large amounts into the next hour. */
  public static class ShiftedHour extends Base {
    @Override
    public void onRecord(Row row, State state) {
      out.setLong(
          out.getField("hour"), row.getLong(hour) + (row.getLong(amount) > 70_000 ? 3_600_000 : 0));
      emitValue(1);
    }
  }

  /** Keeps its count in a field, which no checkpoint stores. */
  public static class FieldState extends Base {
    private long count;

    @Override
    public void onRecord(Row row, State state) {
      emitValue(++count);
    }
  }

  /** Never returns for a large amount. */
  public static class EndlessLoop extends Base {
    @Override
    public void onRecord(Row row, State state) {
      while (row.getLong(amount) > 1000) {
        Thread.onSpinWait();
      }
    }
  }
}
