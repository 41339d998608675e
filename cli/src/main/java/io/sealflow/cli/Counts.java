package io.sealflow.cli;

/** Formats counts for messages. */
final class Counts {
  private Counts() {}

  /** Returns {@code count} and {@code noun}, in the regular plural unless the count is 1. */
  static String formatCount(long count, String noun) {
    return "%,d %s%s".formatted(count, noun, count == 1 ? "" : "s");
  }
}
