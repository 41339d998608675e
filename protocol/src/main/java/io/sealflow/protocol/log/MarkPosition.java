package io.sealflow.protocol.log;

/**
 * A mark that has raised the time that a producer has sealed for all keys.
 *
 * @param offset the offset behind the mark; no entry at or after it has an event before {@code
 *     time}
 * @param rowCount the events since the previous such mark, as far as the reporting node has them
 */
public record MarkPosition(long time, long offset, long rowCount) {}
