package io.sealflow.protocol.metadata;

/** The ids from {@code start} to {@code end - 1}. */
public record IdRange(int start, int end) {
  public boolean contains(int id) {
    return id >= start && id < end;
  }

  public boolean isEmpty() {
    return start == end;
  }
}
