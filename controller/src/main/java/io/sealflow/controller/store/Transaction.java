package io.sealflow.controller.store;

import io.sealflow.protocol.metadata.ClusterIdentity;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.MetadataDelta;
import io.sealflow.protocol.metadata.MetadataRecord;
import io.sealflow.protocol.metadata.PipelineVersion;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.metadata.Replacement;
import io.sealflow.protocol.seal.SealStep;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Changes that are committed together, provided that every record that they write or require is
 * still as it was when it was added to the transaction.
 */
public final class Transaction {
  private final ClusterMetadata metadata;
  private final Map<RecordKey, Command.Condition> conditions = new LinkedHashMap<>();
  private final List<MetadataRecord> puts = new ArrayList<>();
  private final List<RecordKey> deletes = new ArrayList<>();
  private long expectedLastStep = Command.ANY_STEP;
  private @Nullable SealStep step;
  private long trimmedStep;

  Transaction(ClusterMetadata metadata) {
    this.metadata = metadata;
  }

  /** Requires that the record {@code key} stays unchanged, or absent. */
  public Transaction require(RecordKey key) {
    conditions.putIfAbsent(key, new Command.Condition(key, metadata.getRecordVersion(key)));
    return this;
  }

  /** Requires that no further seal step is committed. */
  public Transaction requireLastStep() {
    expectedLastStep = metadata.getLastStep();
    return this;
  }

  public Transaction put(MetadataRecord record) {
    puts.add(record);
    return require(record.getKey());
  }

  public Transaction delete(RecordKey key) {
    deletes.add(key);
    return require(key);
  }

  /**
   * Adds the next seal step, unless a replacement pauses the steps meanwhile. The first step after
   * a replacement includes every source that has a closed region: the new rules may close inherited
   * rows, and a stage must emit those before a later one applies a step.
   */
  public Transaction addStep(List<SealStep.SourceAdvance> advances) {
    return addStep(advances, false);
  }

  /** As {@link #addStep(List)}. The first step after a replacement is never minor. */
  public Transaction addStep(List<SealStep.SourceAdvance> advances, boolean isMinor) {
    SealStep next = new SealStep(metadata.getLastStep() + 1, advances, isMinor);
    if (metadata.getLastStep() > 0) {
      PipelineVersion active = metadata.getVersions().getActive();
      for (int source : active.sources()) {
        if (metadata.getLastStep() == active.start().step()
            && !metadata.getClosure(source).region().isEmpty()) {
          next = next.includeSource(source, metadata.getProducerSet(source).membershipVersion());
        }
      }
    }
    step = next;
    return require(Replacement.KEY).requireLastStep();
  }

  /** Deletes the steps up to {@code lastTrimmedStep}. */
  public Transaction trimSteps(long lastTrimmedStep) {
    trimmedStep = lastTrimmedStep;
    return this;
  }

  int getFeatureLevel() {
    return ClusterIdentity.getFeatureLevel(metadata);
  }

  /** Returns whether the transaction changes nothing. */
  public boolean isEmpty() {
    return puts.isEmpty() && deletes.isEmpty() && step == null && trimmedStep == 0;
  }

  /** Returns whether every required record is still unchanged. */
  boolean isCurrent() {
    return conditions.values().stream()
        .allMatch(condition -> metadata.getRecordVersion(condition.key()) == condition.version());
  }

  boolean requiresAnyOf(Set<RecordKey> keys) {
    return conditions.keySet().stream().anyMatch(keys::contains);
  }

  List<RecordKey> getWrittenKeys() {
    return Stream.concat(puts.stream().map(MetadataRecord::getKey), deletes.stream()).toList();
  }

  /** Adds the conditions and the records of {@code other}, which must not concern steps. */
  void addTransaction(Transaction other) {
    if (other.expectedLastStep != Command.ANY_STEP || other.trimmedStep != 0) {
      throw new IllegalArgumentException("a transaction that concerns steps cannot be merged");
    }
    conditions.putAll(other.conditions);
    puts.addAll(other.puts);
    deletes.addAll(other.deletes);
  }

  Command toCommand(long commandId) {
    return new Command(
        commandId,
        List.copyOf(conditions.values()),
        expectedLastStep,
        new MetadataDelta(List.copyOf(puts), List.copyOf(deletes), step, trimmedStep));
  }
}
