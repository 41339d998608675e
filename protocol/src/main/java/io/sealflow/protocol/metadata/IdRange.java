package io.sealflow.protocol.metadata;

import java.util.List;
import java.util.stream.IntStream;

/** The ids from {@code start} to {@code end - 1}. */
public record IdRange(int start, int end) {
  public boolean contains(int id) {
    return id >= start && id < end;
  }

  public int size() {
    return end - start;
  }

  public IntStream stream() {
    return IntStream.range(start, end);
  }

  public List<Integer> toList() {
    return stream().boxed().toList();
  }

  public boolean isEmpty() {
    return start == end;
  }
}
