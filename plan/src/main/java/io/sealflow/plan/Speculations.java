package io.sealflow.plan;

import java.util.List;
import java.util.Map;

/**
 * The tasks of a stage that apply rows on arrival while no order of them could cause output.
 *
 * @param tasks indexes into the stage's tasks
 * @param tableOwners for a speculative task, the aggregate whose state table it shares
 */
public record Speculations(List<Integer> tasks, Map<Integer, Integer> tableOwners) {
  public static final Speculations NONE = new Speculations(List.of(), Map.of());
}
