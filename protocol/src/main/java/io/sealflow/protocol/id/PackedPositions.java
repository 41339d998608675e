package io.sealflow.protocol.id;

import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;

/** An immutable list of positions in arrays, which take a quarter of the heap of its elements. */
public final class PackedPositions extends AbstractList<LogPosition> implements RandomAccess {
  public static final int BYTES_PER_POSITION = 1 + 2 * Integer.BYTES + Long.BYTES;

  private static final LogGroup.Kind[] KINDS = LogGroup.Kind.values();

  private final byte[] kinds;
  private final int[] groupIndexes;
  private final int[] logIndexes;
  private final long[] offsets;

  private PackedPositions(List<LogPosition> positions) {
    kinds = new byte[positions.size()];
    groupIndexes = new int[kinds.length];
    logIndexes = new int[kinds.length];
    offsets = new long[kinds.length];
    int index = 0;
    for (LogPosition position : positions) {
      kinds[index] = (byte) position.log().group().kind().ordinal();
      groupIndexes[index] = position.log().group().index();
      logIndexes[index] = position.log().index();
      offsets[index++] = position.offset();
    }
  }

  public static List<LogPosition> copyOf(List<LogPosition> positions) {
    return positions instanceof PackedPositions ? positions : new PackedPositions(positions);
  }

  @Override
  public LogPosition get(int index) {
    LogGroup group = new LogGroup(KINDS[kinds[index]], groupIndexes[index]);
    return new LogPosition(group.getLog(logIndexes[index]), offsets[index]);
  }

  @Override
  public int size() {
    return offsets.length;
  }
}
