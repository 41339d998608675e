package io.sealflow.node.pipeline;

import io.sealflow.protocol.topology.Source;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Describes what a replacement does to the producer set of a source. */
final class ProducerChanges {
  private static final int MAX_LISTED_NAME_COUNT = 10;

  private ProducerChanges() {}

  /** {@code next} is the source that results from replacing {@code active} by {@code declared}. */
  static void describeChanges(Source active, Source declared, Source next, List<String> lines) {
    if (!next.namedGroups().isEmpty()) {
      describeDifference("gains", next, active, lines);
      describeDifference("fences and removes", active, next, lines);
    } else if (!declared.initialProducers().equals(next.initialProducers())) {
      lines.add(
          "Source %s keeps its present producers; 'sealflow producers' changes them."
              .formatted(next.name()));
    }
  }

  private static void describeDifference(
      String verb, Source included, Source excluded, List<String> lines) {
    Set<String> names = new LinkedHashSet<>();
    included.listProducerGroups().forEach(group -> names.addAll(group.members()));
    excluded.listProducerGroups().forEach(group -> group.members().forEach(names::remove));
    if (!names.isEmpty()) {
      int omittedCount = names.size() - MAX_LISTED_NAME_COUNT;
      lines.add(
          "Source %s %s the producers %s%s."
              .formatted(
                  included.name(),
                  verb,
                  names.stream().limit(MAX_LISTED_NAME_COUNT).collect(Collectors.joining(", ")),
                  omittedCount > 0 ? " and " + omittedCount + " more" : ""));
    }
  }
}
