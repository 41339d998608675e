package io.sealflow.protocol.topology;

import io.sealflow.api.Schema;
import io.sealflow.columnar.time.StoredZone;
import io.sealflow.protocol.batch.TimestampFormat;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.wire.SinceRevision;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A stream that producers write, one log each.
 *
 * @param schema the fields that producers send; derived fields are computed in feeds
 * @param seal null if the source is never sealed
 * @param initialProducers the members with which the source was first deployed
 * @param sessionTimeoutMillis of leases and of groups without their own, or {@link #NO_TIMEOUT}
 * @param timestampFormats by field name, for the fields that declare a unit or a time zone
 * @param maxSealLeadMillis how far a finite seal may be ahead of the cluster's clock; 0 selects the
 *     default
 * @param earlierInputs the definitions that replacements have changed, by input revision
 * @param hasUnrecordedInputs whether release b34eadf1, which kept no {@code earlierInputs}, has
 *     replaced the pipeline; null until {@link #resolveInputHistory} has decided it
 * @param namedGroups empty if no version of the pipeline file has named groups
 * @param sealPeriodMillis of leases and of groups without their own, or 0 if it is not declared
 * @param zones the rules by which senders parse local times of the zones that the pipeline names
 * @param fieldPaths by field name, the {@code path} of the fields that declare one
 * @param retentionMillis how long the archive keeps events for backtests; 0 keeps only those that a
 *     restore needs
 * @param assignedField the timestamp of {@code schema} that the log's writer sets, or null
 * @param maxEntryRowCount the rows that a writer may put into one entry, if the feeds compute long
 *     strings from each; otherwise 0
 */
public record Source(
    String name,
    Schema schema,
    @Nullable SealSpec seal,
    List<String> initialProducers,
    long sessionTimeoutMillis,
    @SinceRevision(2) Map<String, TimestampFormat> timestampFormats,
    @SinceRevision(2) long maxSealLeadMillis,
    @SinceRevision(3) List<InputDefinition> earlierInputs,
    @SinceRevision(3) @Nullable Boolean hasUnrecordedInputs,
    @SinceRevision(4) List<ProducerGroup> namedGroups,
    @SinceRevision(4) long sealPeriodMillis,
    @SinceRevision(4) List<StoredZone> zones,
    @SinceRevision(4) Map<String, String> fieldPaths,
    @SinceRevision(4) long retentionMillis,
    @SinceRevision(4) @Nullable String assignedField,
    @SinceRevision(5) int maxEntryRowCount) {

  /** What determines the values of a producer's record, and whether it is valid. */
  public record InputDefinition(
      Schema schema,
      Map<String, TimestampFormat> timestampFormats,
      @SinceRevision(4) List<StoredZone> zones,
      @SinceRevision(4) Map<String, String> fieldPaths) {
    public InputDefinition {
      fieldPaths = Objects.requireNonNullElse(fieldPaths, Map.of());
      zones = Objects.requireNonNullElse(zones, List.of());
    }

    /** Returns whether {@code source} has other rules for one of the {@link #zones}. */
    public boolean hasOtherZoneRules(Source source) {
      return source.zones.stream()
          .anyMatch(
              zone ->
                  !zones.contains(zone)
                      && zones.stream().map(StoredZone::id).anyMatch(zone.id()::equals));
    }
  }

  public static final long NO_TIMEOUT = -1;
  private static final Duration DEFAULT_MAX_SEAL_LEAD = Duration.ofDays(31);

  public Source {
    maxSealLeadMillis =
        maxSealLeadMillis == 0 ? DEFAULT_MAX_SEAL_LEAD.toMillis() : maxSealLeadMillis;
    earlierInputs = Objects.requireNonNullElse(earlierInputs, List.of());
    namedGroups = Objects.requireNonNullElse(namedGroups, List.of());
    fieldPaths = Objects.requireNonNullElse(fieldPaths, Map.of());
    zones = Objects.requireNonNullElse(zones, List.of());
  }

  public Source(
      String name,
      Schema schema,
      @Nullable SealSpec seal,
      List<String> initialProducers,
      long sessionTimeoutMillis,
      Map<String, TimestampFormat> timestampFormats,
      long maxSealLeadMillis) {
    this(
        name,
        schema,
        seal,
        initialProducers,
        sessionTimeoutMillis,
        timestampFormats,
        maxSealLeadMillis,
        List.of(),
        null,
        List.of(),
        0,
        List.of(),
        Map.of(),
        0,
        null,
        0);
  }

  /**
   * Sets {@link #hasUnrecordedInputs} if it is null. Every later release sets it at a replacement,
   * so any of the source's {@code replacementCount} replacements so far stems from b34eadf1.
   */
  public Source resolveInputHistory(int replacementCount) {
    return copySource(
        Objects.requireNonNullElse(hasUnrecordedInputs, replacementCount > 0), retentionMillis);
  }

  public Source withRetention(long newRetentionMillis) {
    return copySource(hasUnrecordedInputs, newRetentionMillis);
  }

  private Source copySource(@Nullable Boolean newHasUnrecordedInputs, long newRetentionMillis) {
    return new Source(
        name,
        schema,
        seal,
        initialProducers,
        sessionTimeoutMillis,
        timestampFormats,
        maxSealLeadMillis,
        earlierInputs,
        newHasUnrecordedInputs,
        namedGroups,
        sealPeriodMillis,
        zones,
        fieldPaths,
        newRetentionMillis,
        assignedField,
        maxEntryRowCount);
  }

  /** Returns how often a replacement has changed the way in which a record is parsed. */
  public int getInputRevision() {
    return earlierInputs.size();
  }

  /** Returns the index of {@link #assignedField}, or -1. */
  public int getAssignedIndex() {
    return assignedField == null ? -1 : schema.requireIndex(assignedField);
  }

  /** Returns whether the seal's time is assigned, so that it advances with the clock. */
  public boolean isSelfSealing() {
    return seal != null && seal.isTimed() && seal.timeField() == getAssignedIndex();
  }

  /**
   * Returns the source as it appears to those who parse, compare and send its events: without the
   * assigned field. A seal on that field becomes untimed, because it refuses only closed keys.
   */
  public Source omitAssignedField() {
    if (assignedField == null) {
      return this;
    }
    return withFields(
        omitAssignedField(schema),
        seal == null ? null : seal.omitField(getAssignedIndex()),
        earlierInputs.stream()
            .map(
                input ->
                    new InputDefinition(
                        omitAssignedField(input.schema),
                        input.timestampFormats,
                        input.zones,
                        input.fieldPaths))
            .toList(),
        null);
  }

  public Source withAssignedField(@Nullable String field) {
    return withFields(schema, seal, earlierInputs, field);
  }

  private Source withFields(
      Schema newSchema,
      @Nullable SealSpec newSeal,
      List<InputDefinition> newEarlierInputs,
      @Nullable String newAssignedField) {
    return new Source(
        name,
        newSchema,
        newSeal,
        initialProducers,
        sessionTimeoutMillis,
        timestampFormats,
        maxSealLeadMillis,
        newEarlierInputs,
        hasUnrecordedInputs,
        namedGroups,
        sealPeriodMillis,
        zones,
        fieldPaths,
        retentionMillis,
        newAssignedField,
        maxEntryRowCount);
  }

  private Schema omitAssignedField(Schema all) {
    return new Schema(
        all.fields().stream().filter(field -> !field.name().equals(assignedField)).toList());
  }

  /** Returns the named groups or, without them, the initial producers as one group. */
  public List<ProducerGroup> listProducerGroups() {
    return namedGroups.isEmpty()
        ? List.of(ProducerGroup.createDefault(initialProducers))
        : namedGroups;
  }

  /** Returns why {@code region} is too far ahead of {@code wallClockMillis}, or null. */
  public @Nullable String findLeadViolation(SealMap region, long wallClockMillis) {
    long time = region.getMaxFiniteTime();
    return time <= wallClockMillis || time - wallClockMillis <= maxSealLeadMillis
        ? null
        : "the seal before %s is further ahead of the cluster's clock, %s, than 'max_seal_lead' of source '%s' allows. A seal cannot be undone: check its unit and the sender's clock"
            .formatted(Instant.ofEpochMilli(time), Instant.ofEpochMilli(wallClockMillis), name);
  }

  public TimestampFormat getTimestampFormat(int field) {
    return timestampFormats.getOrDefault(schema.getField(field).name(), TimestampFormat.DEFAULT);
  }

  public boolean hasMinorSteps() {
    return seal != null && seal.hasMinorSteps();
  }
}
