package io.sealflow.model.load;

import io.sealflow.api.Field;
import io.sealflow.model.Component;
import io.sealflow.model.Durations;
import io.sealflow.model.JoinInterval;
import io.sealflow.model.Signature;
import io.sealflow.model.SlidingWindow;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the key {@code sliding} of an aggregate and the key {@code interval} of a join. */
record TimeRangeReader(Node.Mapping section, ErrorCollector errors) {
  /** Each record counts in that many windows: a day, every minute. */
  private static final int MAX_PANE_COUNT = 1440;

  /** Keeps the numbers of panes and windows far from the limits of int64. */
  private static final long MIN_PANE_MILLIS = 10;

  private static final Pattern ZERO = Pattern.compile("0(ms|s|m|h|d)?");

  @Nullable SlidingWindow readSliding(Signature.Input input, boolean isRunning) {
    Node.Mapping details = readDetails("sliding", List.of("time", "size", "every"));
    if (details == null) {
      return null;
    }
    if (isRunning) {
      throw createError(
          details, "a sliding aggregate emits when a window closes; remove 'emit: running'");
    }
    long sizeMillis = ValueReader.readDuration(details.require("size"), "size").toMillis();
    long everyMillis = ValueReader.readDuration(details.require("every"), "every").toMillis();
    if (everyMillis < MIN_PANE_MILLIS
        || sizeMillis % everyMillis != 0
        || sizeMillis / everyMillis > MAX_PANE_COUNT) {
      throw createError(
          details,
          "'size' must be a multiple of 'every', by a factor of at most %d, and 'every' at least %dms, but they are %s and %s"
              .formatted(
                  MAX_PANE_COUNT,
                  MIN_PANE_MILLIS,
                  Durations.formatMillis(sizeMillis),
                  Durations.formatMillis(everyMillis)));
    }
    return new SlidingWindow(
        readTimeField(details.require("time"), input), sizeMillis, everyMillis);
  }

  @Nullable JoinInterval readInterval(List<Signature.Input> inputs, Component.JoinKind kind) {
    Node.Mapping details = readDetails("interval", List.of("time", "right_time", "from", "to"));
    if (details == null) {
      return null;
    }
    if (kind == Component.JoinKind.LATEST) {
      throw createError(
          details,
          "a latest join takes no 'interval'; compare the two times in a later map or filter");
    }
    Node time = details.require("time");
    JoinInterval interval =
        new JoinInterval(
            readTimeField(time, inputs.getFirst()),
            readTimeField(
                Objects.requireNonNullElse(details.find("right_time"), time), inputs.getLast()),
            readOffset(details, "from"),
            readOffset(details, "to"));
    if (interval.fromMillis() > interval.toMillis()) {
      throw createError(details, "'from' is after 'to', so nothing would match");
    }
    return interval;
  }

  private Node.@Nullable Mapping readDetails(String key, List<String> detailKeys) {
    Node node = section.find(key);
    if (node == null) {
      return null;
    }
    for (String other : List.of("order_by", "release")) {
      if (section.find(other) != null) {
        throw createError(
            section.require(other),
            "'" + key + "' determines when records are processed; remove '" + other + "'");
      }
    }
    Node.Mapping details = node.asMapping(key);
    details.checkKeys(detailKeys, errors);
    return details;
  }

  static String readTimeField(Node node, Signature.Input input) {
    Field field =
        ValueReader.requireField(
            node.asScalar("time").text(),
            node.position(),
            input.schema(),
            SignatureReader.describeStream(input));
    if (!field.type().isTimestamp()) {
      throw ErrorCode.TYPE_MISMATCH.createException(
          node.position(),
          "the field '"
              + field.name()
              + "' is "
              + field.type()
              + ", but a time must be a timestamp");
    }
    return field.name();
  }

  private static long readOffset(Node.Mapping details, String key) {
    Node node = details.require(key);
    String text = node.asScalar(key).text();
    boolean isNegative = text.startsWith("-");
    if (ZERO.matcher(text).matches()) {
      return 0;
    }
    long millis =
        Durations.parseMillis(text.substring(isNegative ? 1 : 0))
            .orElseThrow(
                () ->
                    node.createMismatch(
                        key, "a number with a unit (ms, s, m, h or d) such as 10m, 0s or -5s"));
    return isNegative ? -millis : millis;
  }

  private static LoadException createError(Node node, String message) {
    return ErrorCode.INVALID_VALUE.createException(node.position(), message);
  }
}
