package io.sealflow.operators.guard;

import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.text.DecimalFormatSymbols;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Locale;
import java.util.TimeZone;

/** What {@link PortableCalls} gives component code instead of the defaults of its process. */
public final class PortableDefaults {
  private static final StackWalker STACK_WALKER =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  private PortableDefaults() {}

  public static Locale getLocale() {
    return Locale.US;
  }

  public static Charset getCharset() {
    return StandardCharsets.UTF_8;
  }

  public static ZoneId getZoneId() {
    return ZoneOffset.UTC;
  }

  public static TimeZone getTimeZone() {
    return TimeZone.getTimeZone(getZoneId());
  }

  public static DecimalFormatSymbols getDecimalFormatSymbols() {
    return DecimalFormatSymbols.getInstance(getLocale());
  }

  public static Class<?> getCallerClass() {
    return STACK_WALKER.getCallerClass();
  }

  /** Returns the loader of the calling class. */
  public static ClassLoader getClassLoader() {
    return STACK_WALKER.getCallerClass().getClassLoader();
  }

  @SuppressWarnings("AnnotateFormatMethod")
  public static String formatString(String format, Object... arguments) {
    return String.format(getLocale(), format, arguments);
  }
}
