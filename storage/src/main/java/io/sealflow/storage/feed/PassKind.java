package io.sealflow.storage.feed;

/** The cause of a pass, which decides whose new entries it covers. Each includes the previous. */
enum PassKind {
  /** For the groups that are copied and not evaluated, such as those of consumers. */
  TICK,

  /** For the groups with a stream that does not wait for seal steps. */
  PROMPT,

  /** For all groups, once in a period. */
  PERIODIC,

  /** For all groups, however recently they were read, because a step needs their entries. */
  EARLY;

  boolean includes(PassKind other) {
    return compareTo(other) >= 0;
  }
}
