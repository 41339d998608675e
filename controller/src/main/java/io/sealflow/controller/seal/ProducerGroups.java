package io.sealflow.controller.seal;

import io.sealflow.protocol.metadata.ProducerRecord;
import io.sealflow.protocol.topology.ProducerGroup;
import io.sealflow.protocol.topology.SealSpec;
import io.sealflow.protocol.topology.Source;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What one version of the pipeline file declares about the producers of a source, by name. */
final class ProducerGroups {
  private final Source source;
  private final Map<String, ProducerGroup> groupsByMember = new LinkedHashMap<>();
  private final Set<String> initialNames;

  ProducerGroups(Source source) {
    this.source = source;
    initialNames = Set.copyOf(source.initialProducers());
    for (ProducerGroup group : source.listProducerGroups()) {
      group.members().forEach(name -> groupsByMember.put(name, group));
    }
  }

  Set<String> getDeclaredNames() {
    return groupsByMember.keySet();
  }

  @Nullable ProducerGroup findGroup(ProducerRecord producer) {
    return groupsByMember.get(producer.name());
  }

  boolean isDeclared(String name) {
    return groupsByMember.containsKey(name);
  }

  /** Differs from {@link #isDeclared} from a replacement until the record has followed it. */
  boolean wasDeclared(ProducerRecord producer) {
    return Objects.requireNonNullElse(
        producer.isDeclared(), initialNames.contains(producer.name()));
  }

  /** Returns the timeout of the producer's group or lease, even if its session has waived it. */
  long getDeclaredTimeoutMillis(ProducerRecord producer) {
    long timeoutMillis = getGroupTimeoutMillis(producer);
    return timeoutMillis == ProducerGroup.INHERITED ? source.sessionTimeoutMillis() : timeoutMillis;
  }

  /**
   * Returns whether silence removes {@code producer}. No session of a self-sealing source waives
   * its timeout, because the events of its successor cannot be late.
   */
  boolean canExpire(ProducerRecord producer) {
    SealSpec seal = source.seal();
    return (seal == null || seal.isTimed())
        && getDeclaredTimeoutMillis(producer) != Source.NO_TIMEOUT
        && (producer.hasSessionTimeout()
            || source.isSelfSealing()
            || getGroupTimeoutMillis(producer) != ProducerGroup.INHERITED);
  }

  /** Returns whether {@code member} is expected to return after a silence. */
  boolean isEstablished(ProducerRecord member) {
    return isDeclared(member.name()) || member.isEstablished() || !canExpire(member);
  }

  /** Returns the {@code seal_period} of the producer's group or source, or 0 if neither has one. */
  long getSealPeriodMillis(ProducerRecord producer) {
    ProducerGroup group = findGroup(producer);
    return group == null || group.sealPeriodMillis() == ProducerGroup.INHERITED
        ? source.sealPeriodMillis()
        : group.sealPeriodMillis();
  }

  private long getGroupTimeoutMillis(ProducerRecord producer) {
    ProducerGroup group = findGroup(producer);
    return group == null ? ProducerGroup.INHERITED : group.sessionTimeoutMillis();
  }
}
