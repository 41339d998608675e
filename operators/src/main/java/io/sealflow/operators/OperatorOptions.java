package io.sealflow.operators;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the placement of a component means for its operator.
 *
 * @param windowFields the gate fields that are time fields of a seal; state is grouped by them
 * @param isOutputHeld whether the output and errors that {@code process} causes are held in memory
 *     until their partition closes. They are then emitted by partition: output in the order in
 *     which it was caused, errors in canonical order. Set it to fold before the partition closes.
 * @param timeField under release {@code prefix} the first {@code order_by} field, which drives
 *     timers and state expiry; null otherwise
 * @param isSpeculative whether all rows pass through {@link Speculation} first
 * @param sharedTable null unless the operator is one of the two that share this table
 */
public record OperatorOptions(
    List<String> windowFields,
    boolean isOutputHeld,
    @Nullable String timeField,
    boolean isSpeculative,
    @Nullable SharedTable sharedTable) {
  /** No windows, no held output and no timers. */
  public static final OperatorOptions DEFAULT =
      new OperatorOptions(List.of(), false, null, false, null);
}
