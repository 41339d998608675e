package io.sealflow.operators.guard;

import java.lang.reflect.Field;
import java.math.RoundingMode;
import java.text.ListFormat;
import java.text.Normalizer;
import java.text.NumberFormat;
import java.time.DayOfWeek;
import java.time.Month;
import java.time.chrono.HijrahEra;
import java.time.chrono.IsoEra;
import java.time.chrono.MinguoEra;
import java.time.chrono.ThaiBuddhistEra;
import java.time.format.FormatStyle;
import java.time.format.ResolverStyle;
import java.time.format.SignStyle;
import java.time.format.TextStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.time.temporal.IsoFields;
import java.time.temporal.JulianFields;
import java.time.zone.ZoneOffsetTransitionRule;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;

/**
 * Gives the JDK's enums of times, numbers, text and locales the same hash codes in each process, so
 * that replicas agree on the order of a {@code HashMap} with such keys. {@code verify} cannot find
 * that dependence, because all copies of a component's classes share these enums.
 */
public final class JdkEnumHashes {
  private static final List<Class<?>> ENUM_CLASSES =
      List.of(
          DayOfWeek.class,
          Month.class,
          ChronoUnit.class,
          ChronoField.class,
          ((Enum<?>) IsoFields.QUARTER_YEARS).getDeclaringClass(),
          ((Enum<?>) IsoFields.QUARTER_OF_YEAR).getDeclaringClass(),
          ((Enum<?>) JulianFields.JULIAN_DAY).getDeclaringClass(),
          IsoEra.class,
          HijrahEra.class,
          MinguoEra.class,
          ThaiBuddhistEra.class,
          FormatStyle.class,
          ResolverStyle.class,
          SignStyle.class,
          TextStyle.class,
          ZoneOffsetTransitionRule.TimeDefinition.class,
          TimeUnit.class,
          RoundingMode.class,
          Character.UnicodeScript.class,
          Normalizer.Form.class,
          NumberFormat.Style.class,
          ListFormat.Style.class,
          ListFormat.Type.class,
          Locale.Category.class,
          Locale.FilteringMode.class,
          Locale.IsoCountryCode.class);

  private JdkEnumHashes() {}

  /**
   * Sets each constant's hash code to its ordinal plus 1. This must be a process's first action: a
   * constant that has been hashed may be a key in a map, so it keeps its hash code.
   */
  public static void assignHashCodes() {
    try {
      UnsafeAccess unsafe = new UnsafeAccess();
      Field hash = Enum.class.getDeclaredField("hash");
      for (Class<?> enumClass : ENUM_CLASSES) {
        unsafe.numberObjects(hash, enumClass.getEnumConstants());
      }
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("this JDK does not accept hash codes for its enums", exception);
    }
  }
}
