package io.sealflow.engine.shard;

import io.sealflow.api.FieldType;
import io.sealflow.engine.batch.Batches;
import io.sealflow.engine.snapshot.Section;
import io.sealflow.protocol.batch.ArrayArena;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The rows and columns of a shuffle that some inputs need, which then have {@code layout}. With
 * several members, bit i of its mask tells whether member i takes the row. After a restore, that
 * may differ between readers of the same stream.
 */
final class SharedColumns {
  private final List<Member> members;
  private final Layout shuffleLayout;
  private final Layout layout;
  private final int[] fieldColumns;

  /** The bits of the shuffle's mask for each member, and for any of them. */
  private final long[] shuffleBits;

  private final long anyShuffleBits;
  private final boolean isMaskConstant;
  private final ArrayArena arena = new ArrayArena();

  SharedColumns(List<Member> members, Layout shuffleLayout) {
    this.members = members;
    this.shuffleLayout = shuffleLayout;
    List<String> streams = members.stream().map(each -> each.input().stream()).toList();
    List<String> fields =
        shuffleLayout.fields().stream()
            .filter(
                field ->
                    members.stream()
                        .anyMatch(each -> each.input().getShippedFields().contains(field)))
            .toList();
    layout = new Layout(fields, members.size() == 1 ? List.of() : streams);
    fieldColumns = fields.stream().mapToInt(shuffleLayout::requireColumn).toArray();
    shuffleBits =
        streams.stream().mapToLong(stream -> shuffleLayout.getMaskBits(List.of(stream))).toArray();
    anyShuffleBits = shuffleLayout.getMaskBits(streams);
    isMaskConstant = Arrays.stream(shuffleBits).distinct().count() == 1;
  }

  List<Member> getMembers() {
    return members;
  }

  Layout getLayout() {
    return layout;
  }

  InputPort createPort(int member) {
    return new InputPort(members.get(member), layout, getMaskBits(member));
  }

  Section.WaitingRows describe(boolean isApplied, Section.Spill spill) {
    List<Section.Reader> readers =
        IntStream.range(0, members.size())
            .mapToObj(index -> members.get(index).describe(getMaskBits(index)))
            .toList();
    return new Section.WaitingRows(readers, layout.fields(), isApplied, spill);
  }

  /**
   * Returns the rows of {@code shuffled} that any member takes, in the layout. Valid until the next
   * call.
   */
  Batch selectRows(Batch shuffled) {
    Batch fields = shuffled.project(fieldColumns);
    return shuffleLayout.selectRows(
        members.size() == 1 ? fields : Batches.appendColumn(fields, createMask(shuffled)),
        shuffled,
        anyShuffleBits);
  }

  private long getMaskBits(int member) {
    return members.size() == 1 ? 0 : 1L << member;
  }

  private Column createMask(Batch shuffled) {
    int rowCount = shuffled.rowCount();
    if (isMaskConstant) {
      return new Column(
          FieldType.INT64,
          arena.getConstant(-1L >>> -members.size(), rowCount),
          null,
          Column.NO_DICTIONARY,
          true);
    }
    arena.reset();
    return shuffleLayout.convertMask(
        shuffled, IntStream.range(0, shuffleBits.length).toArray(), shuffleBits, arena);
  }
}
