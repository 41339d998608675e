package io.sealflow.model.load;

import io.sealflow.api.FieldType;
import io.sealflow.model.AggregateTiming;
import io.sealflow.model.PathLabel;
import io.sealflow.model.Release;
import io.sealflow.model.Signature;
import io.sealflow.model.SortKey;
import java.util.List;

/** Reads the keys for which a built-in applies its records in the order of a sealed time. */
record EventTimeReader(ComponentDefinition definition, ErrorCollector errors) {
  private static final List<String> KEYS = List.of("rolling", "session", "stream", "ttl", "every");

  /** The keys by which a component frees its state itself. It can have only one. */
  private static final List<String> EXCLUSIVE_KEYS =
      List.of("sliding", "interval", "rolling", "session", "ttl");

  /**
   * Returns {@code signature} with its {@code ttl}, and the order and release that these keys
   * imply.
   */
  Signature applyKeys(Signature signature) {
    String key = KEYS.stream().filter(this::hasKey).findFirst().orElse(null);
    if (key == null) {
      return signature;
    }
    checkCombination(key, signature);
    return new Signature(
        signature.name(),
        signature.position(),
        signature.inputs(),
        signature.outputs(),
        // Whether a key has expired depends on the records before it.
        signature.paths().stream()
            .map(path -> path.label() == PathLabel.CW ? path.withLabel(PathLabel.OW) : path)
            .toList(),
        key.equals("rolling") || key.equals("session")
            ? readOrder(key, signature)
            : signature.orderBy(),
        Release.PREFIX,
        false,
        signature.replicas(),
        readMillis("ttl"));
  }

  /** Reads the keys of an aggregate whose {@code emit} is {@code emit}, or absent for "". */
  AggregateTiming readTiming(String emit) {

    boolean isRunning = emit.equals("running") || hasKey("rolling");
    if (hasKey("rolling") && emit.equals("final")) {
      throw createError(
          "emit", "a rolling aggregate emits a result for each record; remove 'emit'");
    } else if (hasKey("session") && emit.equals("running")) {
      throw createError(
          "emit",
          "a session is emitted when it ends; remove 'emit: running', or use 'ttl' for the running results of a session");
    } else if (hasKey("every") && !isRunning) {
      throw createError(
          "every", "'every' limits the results of a running aggregate; add 'emit: running'");
    } else if (hasKey("ttl") && !isRunning) {
      throw createError(
          "ttl",
          "this aggregate frees a group when it emits its result; remove 'ttl', or add 'emit: running'");
    }
    return new AggregateTiming(
        readMillis("every"), readSpan("rolling", "size"), readSpan("session", "gap"));
  }

  /** Returns the type of the bounds of a session, which is that of its time. */
  FieldType readSessionType(Signature.Input input) {
    return input.schema().getField(input.schema().requireIndex(readTime("session", input))).type();
  }

  private String readTime(String key, Signature.Input input) {
    return TimeRangeReader.readTimeField(
        definition.section().require(key).asMapping(key).require("time"), input);
  }

  private void checkCombination(String key, Signature signature) {
    List<String> exclusive = EXCLUSIVE_KEYS.stream().filter(this::hasKey).toList();
    if (exclusive.size() > 1) {
      throw createError(
          exclusive.getLast(),
          "'%s' already frees the state; remove '%s'"
              .formatted(exclusive.getFirst(), exclusive.getLast()));
    }
    if (signature.forceOrder() || signature.release() == Release.PARTITION) {
      String other = signature.forceOrder() ? "force_order" : "release";
      throw createError(
          other,
          "'%s' applies records in event time order as the sealed time advances; remove '%s'"
              .formatted(key, other));
    }
    boolean reportsUnmatched =
        definition.section().find("kind") instanceof Node.Scalar kind
            && List.of("left", "anti").contains(kind.text());
    if (reportsUnmatched && signature.release() == null) {
      throw createError(
          key,
          "with 'ttl', a left record matches only earlier right records; set 'release: prefix' to accept that, or join within an 'interval'");
    }
  }

  private List<SortKey> readOrder(String key, Signature signature) {
    SortKey first = new SortKey(readTime(key, signature.inputs().getFirst()), false);
    if (!signature.orderBy().isEmpty() && !signature.orderBy().getFirst().equals(first)) {
      throw createError(
          "order_by",
          "'order_by' must start with '%s', the time of '%s'".formatted(first.field(), key));
    }
    return signature.orderBy().isEmpty() ? List.of(first) : signature.orderBy();
  }

  private long readSpan(String key, String durationKey) {
    if (!hasKey(key)) {
      return 0;
    }
    Node.Mapping details = definition.section().require(key).asMapping(key);
    details.checkKeys(List.of("time", durationKey), errors);
    return ValueReader.readDuration(details.require(durationKey), durationKey).toMillis();
  }

  private long readMillis(String key) {
    return hasKey(key)
        ? ValueReader.readDuration(definition.section().require(key), key).toMillis()
        : 0;
  }

  /** A key that the type does not take is reported as unknown. */
  private boolean hasKey(String key) {
    return definition.section().find(key) != null && definition.type().getKeys().contains(key);
  }

  private LoadException createError(String key, String message) {
    return ErrorCode.INVALID_VALUE.createException(
        definition.section().require(key).position(), message);
  }
}
