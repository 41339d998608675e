package io.sealflow.gateway.http;

import com.fasterxml.jackson.databind.JsonNode;
import io.sealflow.gateway.format.SealKeys;
import io.sealflow.protocol.seal.KeyRange;
import io.sealflow.protocol.seal.SealKey;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.Source;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The body of a seal request.
 *
 * @param before a timestamp, or {@code "end"} for all times
 * @param keys each a value, or a list with one value for each key field
 * @param ranges pairs of a first and a last key; without these and {@code keys}, all keys
 */
record SealRequest(@Nullable String before, @Nullable JsonNode keys, @Nullable JsonNode ranges) {
  long parseTime(Source source) {
    if (before == null) {
      throw new IllegalArgumentException(
          "a seal needs \"before\": a timestamp, or \"end\" for all times");
    }
    return before.equals("end") ? SealMap.CLOSED : SealKeys.parseTime(source, before);
  }

  /** Returns null for all keys. */
  @Nullable List<KeyRange> parseRanges(Source source) {
    if (keys == null && ranges == null) {
      return null;
    }
    List<KeyRange> parsed = new ArrayList<>();
    for (JsonNode key : getElements("keys", keys)) {
      parsed.add(KeyRange.of(parseKey(key, source)));
    }
    for (JsonNode range : getElements("ranges", ranges)) {
      if (!range.isArray() || range.size() != 2) {
        throw new IllegalArgumentException("a range must be [first, last], but is " + range);
      }
      parsed.add(new KeyRange(parseKey(range.get(0), source), parseKey(range.get(1), source)));
    }
    return parsed;
  }

  /** Refuses an explicit null, which would otherwise seal all keys. */
  private static Iterable<JsonNode> getElements(String name, @Nullable JsonNode list) {
    if (list != null && !list.isArray()) {
      throw new IllegalArgumentException(name + " must be a list, but is " + list);
    }
    return list == null ? List.of() : list;
  }

  private static SealKey parseKey(JsonNode key, Source source) {
    List<JsonNode> parts = key.isArray() ? key.valueStream().toList() : List.of(key);
    if (parts.stream().anyMatch(part -> part.isNull() || !part.isValueNode())) {
      throw new IllegalArgumentException(
          "a key must be a value or a list of values, but is " + key);
    }
    return SealKeys.parseKey(source, parts.stream().map(JsonNode::asText).toList());
  }
}
