package io.sealflow.analyzer;

import io.sealflow.model.Release;
import io.sealflow.model.SealTerm;
import io.sealflow.model.Signature;
import io.sealflow.model.SlidingWindow;
import io.sealflow.model.SortKey;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Names the violated precondition that keeps seals from protecting a component. */
public final class SealPreconditions {
  private SealPreconditions() {}

  /** Returns why the gate does not cover every writer, or nothing if it does. */
  public static Optional<String> findPartitionViolation(
      ComponentAnalysis component, Map<String, StreamAnalysis> streams) {
    for (Signature.Input writer : component.component().signature().getWriters()) {
      StreamAnalysis stream = Objects.requireNonNull(streams.get(writer.stream()));
      if (!stream.isSealed()) {
        return Optional.of(describeUnsealed(stream));
      }
    }
    SlidingWindow sliding = component.component().sliding();
    if (sliding != null) {
      return component.partitionTerms().isEmpty()
          ? Optional.of("`" + sliding.timeField() + "` is not a sealed time of its input")
          : Optional.empty();
    }
    for (Signature.Input writer : component.component().signature().getWriters()) {
      for (SealTerm term : Objects.requireNonNull(streams.get(writer.stream())).terms()) {
        if (term.restrictTo(component.gate()) == null) {
          String subject =
              component.gate().isEmpty()
                  ? "it has no partition key, and so"
                  : "its partition key " + Phrases.formatKey(component.gate());
          return Optional.of(
              subject
                  + " lacks "
                  + Phrases.describeRequiredFields(term)
                  + " of `"
                  + term.source()
                  + "`");
        }
      }
    }
    return Optional.empty();
  }

  /** Returns why prefix release is impossible, or nothing if it is possible. */
  public static Optional<String> findPrefixViolation(
      ComponentAnalysis component, Map<String, StreamAnalysis> streams) {
    Signature signature = component.component().signature();
    if (component.release() == Release.PREFIX) {
      return Optional.empty();
    }
    if (signature.orderBy().isEmpty()) {
      return Optional.of(
          component.component().findEventTimeKey() == null
              ? "it has no `order_by`"
              : describeMissingTime(signature, streams));
    }
    SortKey first = signature.orderBy().getFirst();
    for (Signature.Input input : signature.inputs()) {
      StreamAnalysis stream = Objects.requireNonNull(streams.get(input.stream()));
      if (!stream.isSealed()) {
        return Optional.of(describeUnsealed(stream));
      }
      for (SealTerm term : stream.terms()) {
        if (first.descending() || term.findTimeField(first.field()) == null) {
          return Optional.of(
              (component.component().findEventTimeKey() == null
                      ? "`order_by` starts with `"
                      : "its time is `")
                  + first
                  + "`, which is not an ascending sealed time of `"
                  + term.source()
                  + "`");
        }
      }
    }
    return Optional.empty();
  }

  private static String describeMissingTime(
      Signature signature, Map<String, StreamAnalysis> streams) {
    for (Signature.Input input : signature.inputs()) {
      StreamAnalysis stream = Objects.requireNonNull(streams.get(input.stream()));
      if (stream.terms().stream().noneMatch(SealTerm::isTimed)) {
        return stream.isSealed()
            ? "its input `" + stream.name() + "` is sealed without a time"
            : describeUnsealed(stream);
      }
    }
    return "no single field is the sealed time of all its records";
  }

  private static String describeUnsealed(StreamAnalysis stream) {
    return stream.component() == null || stream.onCycle()
        ? "its input " + stream.unsealedCause()
        : "its input `" + stream.name() + "` is not sealed (" + stream.unsealedCause() + ")";
  }
}
