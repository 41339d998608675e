package io.sealflow.controller.seal;

import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.ProducerInputs;
import io.sealflow.protocol.metadata.ProducerRecord;
import io.sealflow.protocol.topology.ProducerGroup;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Finds the declared members that may be Kafka partitions whose import has yet to start. They do
 * not expire, because their backlog would be late.
 *
 * <p>An import names its partitions by a prefix and the numbers from 0, and owns all names of that
 * prefix. So a name is no partition if it ends with no number, if the number 0 of its prefix is not
 * declared, or if only other producers use its prefix.
 */
final class UnstartedImports {
  private static final Pattern PARTITION_NUMBER = Pattern.compile("[0-9]+$");

  /** The producers of a source that declares none. They must not hold windows beside others. */
  private static final Set<String> DEFAULT_NAMES = Set.of("0");

  private UnstartedImports() {}

  /** Omits the members of a group that has a timeout of its own. */
  static Set<String> findNames(
      ClusterMetadata metadata, ProducerGroups groups, List<ProducerEntry> members) {
    Set<String> names = new HashSet<>();
    if (groups.getDeclaredNames().equals(DEFAULT_NAMES)) {
      return names;
    }
    for (ProducerEntry member : members) {
      ProducerGroup group = groups.findGroup(member.record);
      if (group != null
          && group.sessionTimeoutMillis() == ProducerGroup.INHERITED
          && !hasOpened(metadata, member.record)
          && hasFirstPartition(groups, member.record.name())) {
        names.add(member.record.name());
      }
    }
    if (!names.isEmpty()) {
      Set<String> prefixes = findOtherPrefixes(metadata, members.getFirst().record.source());
      names.removeIf(name -> prefixes.contains(getPrefix(name)));
    }
    return names;
  }

  /** A prefix may itself end with digits. */
  private static boolean hasFirstPartition(ProducerGroups groups, String name) {
    return IntStream.range(getPrefix(name).length(), name.length())
        .anyMatch(length -> groups.isDeclared(name.substring(0, length) + "0"));
  }

  /** Returns the prefixes under which a producer has opened, but no import. */
  private static Set<String> findOtherPrefixes(ClusterMetadata metadata, int source) {
    Set<String> prefixes = new HashSet<>();
    Set<String> importPrefixes = new HashSet<>();
    for (ProducerRecord producer : metadata.getProducers(source)) {
      if (hasOpened(metadata, producer) && PARTITION_NUMBER.matcher(producer.name()).find()) {
        boolean isImport =
            !producer.hasSessionTimeout()
                && ProducerInputs.getRecord(metadata, source, producer.name()).owner() != null;
        (isImport ? importPrefixes : prefixes).add(getPrefix(producer.name()));
      }
    }
    prefixes.removeAll(importPrefixes);
    return prefixes;
  }

  private static boolean hasOpened(ClusterMetadata metadata, ProducerRecord producer) {
    return metadata.getWrittenLog(producer.getLog()).epoch() != 0;
  }

  private static String getPrefix(String name) {
    return PARTITION_NUMBER.matcher(name).replaceFirst("");
  }
}
