package io.sealflow.operators.guard;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MutableCallSite;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The methods that {@link AbortInstrumentation} calls from component code. While no callback is
 * aborted, the JIT compiles {@link #poll} to nothing; arming it discards that compiled code.
 */
public final class AbortPoints {
  private static final MutableCallSite ARMED_SITE =
      new MutableCallSite(MethodHandles.constant(boolean.class, false));
  private static final MethodHandle IS_ARMED = ARMED_SITE.dynamicInvoker();

  /** Such an expression cannot backtrack, and {@link String#split} does not even compile most. */
  private static final int MAX_LINEAR_REGEX_LENGTH = 2;

  /** Only the watchdog uses it. */
  private static boolean isArmed;

  /** Text that polls as a regular expression reads it, since the JDK's loops do not. */
  private record PollingText(CharSequence text) implements CharSequence {
    @Override
    public char charAt(int index) {
      poll();
      return text.charAt(index);
    }

    @Override
    public int length() {
      return text.length();
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      return text.subSequence(start, end);
    }

    @Override
    public String toString() {
      return text.toString();
    }
  }

  private AbortPoints() {}

  /** Throws an error if the watchdog has aborted the callback of the calling thread. */
  public static void poll() {
    if (readArmedSite()) {
      CallbackMonitor.getCurrent().throwIfAborted();
    }
  }

  public static Matcher createMatcher(Pattern pattern, CharSequence text) {
    return pattern.matcher(new PollingText(text));
  }

  public static Matcher resetMatcher(Matcher matcher, CharSequence text) {
    return matcher.reset(new PollingText(text));
  }

  public static boolean matchPattern(String regex, CharSequence text) {
    return Pattern.matches(regex, new PollingText(text));
  }

  public static boolean matchString(String text, String regex) {
    return matchPattern(regex, text);
  }

  public static String replaceAll(String text, String regex, String replacement) {
    return createMatcher(Pattern.compile(regex), text).replaceAll(replacement);
  }

  public static String replaceFirst(String text, String regex, String replacement) {
    return createMatcher(Pattern.compile(regex), text).replaceFirst(replacement);
  }

  public static Predicate<String> createFindPredicate(Pattern pattern) {
    Objects.requireNonNull(pattern);
    return text -> createMatcher(pattern, text).find();
  }

  public static Predicate<String> createMatchPredicate(Pattern pattern) {
    Objects.requireNonNull(pattern);
    return text -> createMatcher(pattern, text).matches();
  }

  public static String[] splitText(Pattern pattern, CharSequence text) {
    return splitText(pattern, text, 0);
  }

  public static String[] splitText(Pattern pattern, CharSequence text, int limit) {
    return pattern.split(new PollingText(text), limit);
  }

  public static String[] splitText(String text, String regex) {
    return splitText(text, regex, 0);
  }

  public static String[] splitText(String text, String regex, int limit) {
    return regex.length() <= MAX_LINEAR_REGEX_LENGTH
        ? text.split(regex, limit)
        : splitText(Pattern.compile(regex), text, limit);
  }

  public static String[] splitWithDelimiters(Pattern pattern, CharSequence text, int limit) {
    return pattern.splitWithDelimiters(new PollingText(text), limit);
  }

  public static String[] splitWithDelimiters(String text, String regex, int limit) {
    return splitWithDelimiters(Pattern.compile(regex), text, limit);
  }

  public static Stream<String> splitAsStream(Pattern pattern, CharSequence text) {
    return pattern.splitAsStream(new PollingText(text));
  }

  static void setArmed(boolean armed) {
    if (armed != isArmed) {
      isArmed = armed;
      ARMED_SITE.setTarget(MethodHandles.constant(boolean.class, armed));
      MutableCallSite.syncAll(new MutableCallSite[] {ARMED_SITE});
    }
  }

  private static boolean readArmedSite() {
    try {
      return (boolean) IS_ARMED.invokeExact();
    } catch (Error error) {
      throw error;
    } catch (Throwable failure) {
      throw new IllegalStateException("a constant method handle threw", failure);
    }
  }
}
