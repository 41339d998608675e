package io.sealflow.engine.snapshot;

import io.sealflow.operators.state.NamedTable;
import io.sealflow.operators.state.TableFiles;
import io.sealflow.protocol.wire.SinceRevision;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The description of one table of a snapshot, for each of the components that share its slots.
 *
 * @param files null if the blocks of the snapshot have all partitions
 */
public record StoredTable(List<Member> members, @SinceRevision(4) @Nullable TableFiles files) {
  /** The table {@code name} of the task {@code owner}. */
  public record Member(Section.Owner owner, String name, NamedTable.Description description) {}
}
