package io.sealflow.planner.change;

import io.sealflow.model.Pipeline;
import io.sealflow.model.Source;

/** Compares the windows to which the seals of sources are rounded, which open sessions keep. */
public final class SealWindows {
  private SealWindows() {}

  /**
   * Checks the sources that both pipelines have.
   *
   * @throws IllegalArgumentException if the window of a seal gets another time zone or offset
   */
  public static void requireEqualWindows(Pipeline before, Pipeline after) {
    for (Source previous : before.sources()) {
      for (Source next : after.sources()) {
        if (previous.name().equals(next.name()) && hasOtherWindow(previous, next)) {
          throw new IllegalArgumentException(
              "the source '%s' cannot continue, because its seal changes to a window with another size, time zone or offset. Open producers follow the deployed declaration; a source with another name starts anew"
                  .formatted(next.name()));
        }
      }
    }
  }

  /** The rules of two releases may derive different mappings from equal expressions. */
  private static boolean hasOtherWindow(Source previous, Source next) {
    return previous.seal()
            instanceof Source.Seal(_, Source.SealTime(var previousField, _, var previousMapping))
        && next.seal() instanceof Source.Seal(_, Source.SealTime(var nextField, _, var nextMapping))
        && !Definitions.describeSyntax(previousMapping)
            .equals(Definitions.describeSyntax(nextMapping))
        && !describeField(previous, previousField).equals(describeField(next, nextField));
  }

  private static Object describeField(Source source, String field) {
    return source.sentSchema().indexOf(field) >= 0
        ? field
        : Definitions.describeValue(
            Definitions.findExpression(source.derived(), field),
            Definitions.Constants.COMPARED,
            operand -> describeField(source, operand));
  }
}
