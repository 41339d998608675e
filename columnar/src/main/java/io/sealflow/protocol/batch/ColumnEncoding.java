package io.sealflow.protocol.batch;

/** How the values of a column are represented; see {@link BatchCodec}. */
enum ColumnEncoding {
  PLAIN,
  DELTA,
  DICTIONARY
}
