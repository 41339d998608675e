package io.sealflow.model.load;

/** Limits on a pipeline file. They keep a malformed file from exhausting memory or the stack. */
final class Limits {
  static final int MAX_FILE_BYTES = 16 << 20;
  static final int MAX_TABLE_BYTES = 64 << 20;
  static final int MAX_YAML_DEPTH = 32;

  /** Counts the nodes that an alias refers to once for each use. */
  static final int MAX_YAML_NODES = 4_000_000;

  static final int MAX_NAME_LENGTH = 128;
  static final int MAX_FIELDS = 1_000;
  static final int MAX_PRODUCERS = 100_000;
  static final int MAX_EXPRESSION_NESTING = 64;
  static final int MAX_EXPRESSION_DEPTH = 256;
  static final int MAX_EXPRESSION_NODES = 50_000;

  /** More than any expression within the other limits needs. */
  static final int MAX_EXPRESSION_TOKENS = 5 * MAX_EXPRESSION_NODES;

  private Limits() {}
}
