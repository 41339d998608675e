package io.sealflow.cli;

import io.sealflow.model.Durations;
import java.time.Duration;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads a duration in the notation of pipeline files, or zero. */
public final class DurationConverter implements ITypeConverter<Duration> {
  @Override
  public Duration convert(String text) {
    if (text.matches("0(ms|s)?")) {
      return Duration.ZERO;
    }
    return Duration.ofMillis(
        Durations.parseMillis(text)
            .orElseThrow(
                () ->
                    new TypeConversionException(
                        "'" + text + "' is not a duration such as 250ms, 10s or 1h")));
  }
}
