package io.sealflow.protocol.topology;

import io.sealflow.columnar.time.TimeMapping;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.wire.SinceRevision;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The fields on which a source is sealed, as indexes into the schema that producers send.
 *
 * @param timeField the timestamp under the seal's time field, or {@link #UNTIMED}
 * @param granularityMillis the time of a mark is rounded down to a multiple of this
 * @param releasePeriodMillis only a seal that passes a multiple of this releases output, so the
 *     step of any other may be delayed
 * @param window computes the seal's time field if its windows are shifted or local, so that not
 *     every multiple of {@code granularityMillis} starts one. Otherwise null
 * @param majorPeriodMillis as {@code releasePeriodMillis}, for the stages that are not prompt. 0 if
 *     no prompt stage needs the source, which then has no minor steps
 */
public record SealSpec(
    List<Integer> keyFields,
    int timeField,
    long granularityMillis,
    long releasePeriodMillis,
    @SinceRevision(3) @Nullable TimeMapping window,
    @SinceRevision(4) long majorPeriodMillis) {
  public static final int UNTIMED = -1;

  public SealSpec(
      List<Integer> keyFields, int timeField, long granularityMillis, long releasePeriodMillis) {
    this(keyFields, timeField, granularityMillis, releasePeriodMillis, null, 0);
  }

  /** Returns whether only prompt stages need the advance from {@code closed} to {@code region}. */
  public boolean isMinorAdvance(SealMap closed, SealMap region) {
    return hasMinorSteps()
        && region.isUniform()
        && Math.floorDiv(region.getMinTime(), majorPeriodMillis)
            == Math.floorDiv(closed.getMinTime(), majorPeriodMillis);
  }

  public boolean hasMinorSteps() {
    return majorPeriodMillis > 0;
  }

  /** Returns {@code region} with each time rounded down to the start of a window of the seal. */
  public SealMap roundDown(SealMap region) {
    return window == null
        ? region.roundDown(granularityMillis)
        : region.mapTimes(window.append(window.invert())::apply);
  }

  /** Returns whether the advance from {@code previous} to {@code sealed} can release output. */
  public boolean mayReleaseOutput(SealMap previous, SealMap sealed) {
    return (previous.isUniform() && sealed.isUniform())
        ? Math.floorDiv(sealed.getMinTime(), releasePeriodMillis)
            > Math.floorDiv(previous.getMinTime(), releasePeriodMillis)
        : !sealed.getAdvanceOver(previous).isEmpty();
  }

  /** Returns this seal for a schema without {@code field}, which is no key field. */
  SealSpec omitField(int field) {
    List<Integer> keys = keyFields.stream().map(key -> key > field ? key - 1 : key).toList();
    return timeField == field
        ? new SealSpec(keys, UNTIMED, 1, 1)
        : new SealSpec(
            keys,
            timeField > field ? timeField - 1 : timeField,
            granularityMillis,
            releasePeriodMillis,
            window,
            majorPeriodMillis);
  }

  public boolean isTimed() {
    return timeField != UNTIMED;
  }
}
