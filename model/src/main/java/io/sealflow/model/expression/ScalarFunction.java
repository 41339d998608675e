package io.sealflow.model.expression;

/**
 * The scalar functions. The result is null if any argument is null. "Number" means int64, decimal
 * or float64; float64 functions compute as {@link StrictMath} does and fail if finite arguments
 * give NaN or an infinity. String indexes and lengths count code points, and indexes start at 1.
 */
public enum ScalarFunction {
  /** {@code abs(number)}, of the same type. Fails on int64 overflow. */
  ABS,
  /** {@code sign(number)}: -1, 0 or 1; float64 for a float64, and otherwise int64. */
  SIGN,
  /**
   * {@code floor(number)}: float64, or a decimal of scale 0. The loader drops a call on an int64.
   */
  FLOOR,
  /**
   * {@code ceil(number)}: float64, or a decimal of scale 0. The loader drops a call on an int64.
   */
  CEIL,
  /**
   * {@code round(float64, int64 digits)}: float64, as {@code BigDecimal.valueOf(x).setScale(digits,
   * HALF_UP)}; NaN and infinities are unchanged. {@code digits} is a literal in -308..308, and the
   * loader supplies 0 if it is omitted.
   */
  ROUND,
  /** {@code sqrt(float64)}: float64. */
  SQRT,
  /** {@code exp(float64)}: float64. */
  EXP,
  /** {@code ln(float64)}: float64. */
  LN,
  /** {@code log10(float64)}: float64. */
  LOG10,
  /** {@code power(float64, float64)}: float64. */
  POWER,
  /** {@code least(a, b, ...)}: the least of values of one type, in canonical order. */
  LEAST,
  /** {@code greatest(a, b, ...)}: the greatest of values of one type, in canonical order. */
  GREATEST,
  /** {@code length(string)}: int64. */
  LENGTH,
  /** {@code lower(string)}, in {@code Locale.ROOT}. */
  LOWER,
  /** {@code upper(string)}, in {@code Locale.ROOT}. */
  UPPER,
  /** {@code trim(string)}, as {@link String#strip}. */
  TRIM,
  /** {@code ltrim(string)}, as {@link String#stripLeading}. */
  LTRIM,
  /** {@code rtrim(string)}, as {@link String#stripTrailing}. */
  RTRIM,
  /**
   * {@code substring(string, int64 start [, int64 length])}: the code points whose index is at
   * least {@code start} and less than {@code start + length}. Fails on a negative length.
   */
  SUBSTRING,
  /** {@code concat(string, ...)}, also written {@code a || b}. */
  CONCAT,
  /** {@code replace(string, target, replacement)}. An empty target changes nothing. */
  REPLACE,
  /** {@code strpos(string, part)}: the int64 index of the first occurrence, or 0. */
  STRPOS,
  /** {@code starts_with(string, prefix)}: bool. */
  STARTS_WITH,
  /** {@code ends_with(string, suffix)}: bool. */
  ENDS_WITH,
  /** {@code contains(string, part)}: bool. */
  CONTAINS,
  /**
   * {@code string LIKE pattern}: bool. The pattern matches the whole string; {@code %} is any
   * sequence, {@code _} any one code point, and there is no escape character.
   */
  LIKE,
  /**
   * The {@code CAST} of a float64 to string from {@code RuleVersion.V4}, as by {@code
   * ValueText.formatPlainFloat}. It has no name in expressions.
   */
  FORMAT_FLOAT,
  /** {@code sin(float64)}: float64. Angles are in radians. */
  SIN,
  /** {@code cos(float64)}: float64. */
  COS,
  /** {@code tan(float64)}: float64. */
  TAN,
  /** {@code asin(float64)}: float64. */
  ASIN,
  /** {@code acos(float64)}: float64. */
  ACOS,
  /** {@code atan(float64)}: float64. */
  ATAN,
  /** {@code atan2(float64 y, float64 x)}: float64. */
  ATAN2,
  /** {@code radians(float64)}: float64. */
  RADIANS,
  /** {@code degrees(float64)}: float64. */
  DEGREES,
  /**
   * {@code split_part(string, delimiter, int64 index)}: that part, counted from the end if {@code
   * index} is negative, or an empty string. An empty delimiter divides nothing. Fails on index 0.
   */
  SPLIT_PART,
  /** {@code regexp_like(string, pattern)}: whether the RE2 pattern, a literal, matches anywhere. */
  REGEXP_LIKE,
  /**
   * {@code regexp_extract(string, pattern, int64 group)}: that group of the first match, or an
   * empty string. {@code group} is a literal, and the loader supplies 0 if it is omitted.
   */
  REGEXP_EXTRACT,
  /**
   * {@code date_part}: int64. The arguments are the literal name of a {@link DatePart}, the epoch
   * milliseconds, and the literal {@code id} and {@code rules} of a {@code StoredZone}.
   */
  DATE_PART,
  /**
   * {@code date_format}: string. As {@link #DATE_PART}, with a {@code DateTimeFormatter} pattern.
   */
  DATE_FORMAT,
  /**
   * {@code regexp_replace(string, pattern, replacement)}: replaces every match. The replacement is
   * a literal of pairs: {@code $} and a group's digit, or a backslash and a character. It fails if
   * the characters after each match exceed 2^24 together, because each search may read them all, or
   * if the result exceeds the characters of a record.
   */
  REGEXP_REPLACE,
  /**
   * A {@link #REPLACE} that fails if its result exceeds the characters of a record. It has no name
   * in expressions.
   */
  CHECKED_REPLACE;

  /** Returns whether a call can fail for another reason than the overflow of an exact number. */
  public boolean hasRestrictedDomain() {
    return switch (this) {
      case ROUND,
          SQRT,
          EXP,
          LN,
          LOG10,
          POWER,
          SUBSTRING,
          ASIN,
          ACOS,
          DEGREES,
          SPLIT_PART,
          REGEXP_REPLACE,
          CHECKED_REPLACE ->
          true;
      default -> false;
    };
  }
}
