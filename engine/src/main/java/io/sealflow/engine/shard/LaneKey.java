package io.sealflow.engine.shard;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.engine.buffer.LaneBuffer;
import io.sealflow.protocol.engine.MemoryBudget;
import java.util.List;
import java.util.stream.IntStream;

/** Chooses the fields whose hash is the lane of a row. */
final class LaneKey {
  private LaneKey() {}

  /**
   * Returns the fields that are in the gate of every member, so that rows of different lanes never
   * interact. Windows have tables of their own, and are left out. The result is empty if a member
   * has another input, with which its rows are merged.
   */
  static List<Field> findFields(List<Member> members) {
    if (members.stream().anyMatch(member -> member.runner().getTask().inputs().size() > 1)) {
      return List.of();
    }
    Schema schema = members.getFirst().runner().getSchema(members.getFirst().input());
    return getGate(members.getFirst()).stream()
        .filter(name -> members.stream().allMatch(member -> getGate(member).contains(name)))
        .map(name -> schema.getField(schema.requireIndex(name)))
        .filter(field -> !field.type().isTimestamp())
        .toList();
  }

  /** Returns a buffer for rows of {@code layout}. */
  static LaneBuffer createBuffer(List<Member> members, Layout layout, MemoryBudget.Account budget) {

    List<Field> fields = findFields(members);
    int[] columns = fields.stream().map(Field::name).mapToInt(layout::requireColumn).toArray();
    Schema schema = members.getFirst().getSchema();
    List<FieldType> types =
        IntStream.range(0, layout.getColumnCount())
            .mapToObj(
                column ->
                    column < layout.fields().size()
                        ? schema.getField(schema.requireIndex(layout.fields().get(column))).type()
                        : FieldType.INT64)
            .toList();
    return new LaneBuffer(types, fields, columns, budget);
  }

  private static List<String> getGate(Member member) {
    return member.runner().getGateFields();
  }
}
