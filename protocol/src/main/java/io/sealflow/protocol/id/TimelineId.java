package io.sealflow.protocol.id;

/** Names the metadata versions that one controller leader has committed. */
public record TimelineId(int number, long id) {
  public static final TimelineId NONE = new TimelineId(0, 0);
}
