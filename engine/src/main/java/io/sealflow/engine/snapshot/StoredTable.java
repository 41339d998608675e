package io.sealflow.engine.snapshot;

import io.sealflow.operators.state.NamedTable;
import java.util.List;

/** The description of one table of a snapshot, for each of the components that share its slots. */
public record StoredTable(List<Member> members) {
  /** The table {@code name} of the task {@code owner}. */
  public record Member(Section.Owner owner, String name, NamedTable.Description description) {}
}
