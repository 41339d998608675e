package io.sealflow.engine.shard;

import io.sealflow.engine.shard.BufferedInput.Member;
import io.sealflow.protocol.batch.Batch;
import java.util.List;

/** The rows and columns of a shuffle that some inputs need, which then have {@code layout}. */
record SharedColumns(Layout shuffleLayout, Layout layout, long maskBits, int[] columns) {
  static SharedColumns of(List<Member> members, Layout shuffleLayout) {
    List<String> streams = members.stream().map(each -> each.input().stream()).distinct().toList();
    List<String> fields =
        shuffleLayout.fields().stream()
            .filter(
                field -> members.stream().anyMatch(each -> each.input().fields().contains(field)))
            .toList();
    Layout layout = new Layout(fields, streams.size() == 1 ? List.of() : shuffleLayout.subsets());
    return new SharedColumns(
        shuffleLayout,
        layout,
        shuffleLayout.getMaskBits(streams),
        shuffleLayout.getColumns(layout));
  }

  int[] findRows(Batch shuffled) {
    return shuffleLayout.findRows(shuffled, maskBits);
  }

  Batch project(Batch shuffled) {
    return shuffled.project(columns);
  }
}
