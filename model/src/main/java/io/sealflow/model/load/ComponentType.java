package io.sealflow.model.load;

import java.util.List;

/** The values of {@code type}, and the keys that each accepts. */
enum ComponentType {
  FILTER("input where"),
  MAP("input select add"),
  UNION("inputs"),
  LOOKUP("input table fields on stream ttl"),
  DISTINCT("input by ttl"),
  JOIN("inputs on kind interval ttl"),
  AGGREGATE("input by compute having emit every sliding rolling session ttl"),
  THRESHOLD("input by when select ttl"),
  TOP("input by limit as"),
  DEDUPLICATE("input by ttl"),
  SEQUENCE("input by as ttl"),
  CUSTOM("class inputs outputs paths parameters");

  private final String specificKeys;

  ComponentType(String specificKeys) {
    this.specificKeys = specificKeys;
  }

  List<String> getKeys() {
    return List.of(
        ("type " + specificKeys + " order_by release force_order replicas").split(" ", -1));
  }
}
