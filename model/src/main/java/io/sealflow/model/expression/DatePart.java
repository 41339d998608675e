package io.sealflow.model.expression;

import java.time.LocalDateTime;
import java.time.temporal.ChronoField;
import java.time.temporal.IsoFields;
import java.time.temporal.TemporalField;

/** The fields that {@link ScalarFunction#DATE_PART} reads. */
public enum DatePart {
  YEAR(ChronoField.YEAR),
  QUARTER(IsoFields.QUARTER_OF_YEAR),
  MONTH(ChronoField.MONTH_OF_YEAR),
  WEEK(IsoFields.WEEK_OF_WEEK_BASED_YEAR),
  DAY(ChronoField.DAY_OF_MONTH),
  DOY(ChronoField.DAY_OF_YEAR),
  /** 0 for Sunday to 6 for Saturday. */
  DOW(ChronoField.DAY_OF_WEEK),
  /** 1 for Monday to 7 for Sunday. */
  ISODOW(ChronoField.DAY_OF_WEEK),
  HOUR(ChronoField.HOUR_OF_DAY),
  MINUTE(ChronoField.MINUTE_OF_HOUR),
  SECOND(ChronoField.SECOND_OF_MINUTE);

  @SuppressWarnings("ImmutableEnumChecker") // The JDK's fields are enum constants.
  private final TemporalField field;

  DatePart(TemporalField field) {
    this.field = field;
  }

  public long getValue(LocalDateTime time) {
    long value = time.getLong(field);
    return this == DOW ? value % 7 : value;
  }
}
