package io.sealflow.transport;

import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Validates the YAML document of a {@link ClusterFile}. */
final class ClusterFileParser {
  private static final int MAX_VALUE_COUNT = 1_000_000;
  private static final int MAX_PORT = 65_535;
  private static final List<String> NODE_KEYS =
      List.of(
          "id",
          "name",
          "zone",
          "host",
          "port",
          "http_port",
          "roles",
          "process",
          "ingest_count",
          "worker_count");
  private static final List<String> ROLE_NAMES =
      Arrays.stream(NodeRole.values()).map(role -> role.name().toLowerCase(Locale.ROOT)).toList();

  private ClusterFileParser() {}

  static ClusterFile parse(Path path, @Nullable Object document) {
    checkValueCount(document);
    Map<String, Object> root = requireMap(document, "the file", List.of("settings", "nodes"));
    Map<String, String> settings = new LinkedHashMap<>();
    requireMap(root.getOrDefault("settings", Map.of()), "settings", List.of())
        .forEach((key, value) -> settings.put(key, value.toString()));
    if (!settings.getOrDefault(ClusterFile.ENCRYPT_LOOPBACK, "true").matches("true|false")) {
      throw new IllegalArgumentException(ClusterFile.ENCRYPT_LOOPBACK + " must be true or false");
    }
    List<NodeSpec> nodes = new ArrayList<>();
    List<?> entries = requireList(root.get("nodes"), "nodes");
    for (int index = 0; index < entries.size(); index++) {
      String location = "nodes[" + index + "]";
      Map<String, Object> values = requireMap(entries.get(index), location, NODE_KEYS);
      nodes.addAll(
          MachineEntries.expandEntry(
              parseNode(values, location),
              parseCount(values, "ingest_count", location),
              parseCount(values, "worker_count", location)));
    }
    Set<String> usedValues = new HashSet<>();
    for (NodeSpec node : nodes) {
      for (String value :
          List.of(
              "id " + node.id(),
              "name " + node.name(),
              "address " + node.host() + ":" + node.port(),
              "address " + node.host() + ":" + node.httpPort())) {
        if (!usedValues.add(value)) {
          throw new IllegalArgumentException("the " + value + " is used twice");
        }
      }
    }
    MachineEntries.checkProcesses(nodes);
    return new ClusterFile(path, nodes, settings);
  }

  /** Aliases let a short file stand for any number of values, or for a cycle. */
  private static void checkValueCount(@Nullable Object document) {
    List<@Nullable Object> values = new ArrayList<>();
    values.add(document);
    for (int index = 0; index < values.size(); index++) {
      if (values.get(index) instanceof Map<?, ?> map) {
        values.addAll(map.values());
      } else if (values.get(index) instanceof Collection<?> items) {
        values.addAll(items);
      }
      if (values.size() > MAX_VALUE_COUNT) {
        throw new IllegalArgumentException(
            "the file has more than %d values once its aliases are expanded"
                .formatted(MAX_VALUE_COUNT));
      }
    }
  }

  /** Returns 0 if the key is absent. */
  private static int parseCount(Map<String, Object> values, String key, String location) {
    return values.containsKey(key)
        ? requireInteger(values.get(key), location + "." + key, 1, MachineEntries.MAX_COUNT)
        : 0;
  }

  private static String requireName(Object value, String location) {
    String name = value.toString();
    if (!name.matches("\\w[\\w.-]*")) {
      throw new IllegalArgumentException(
          location + " '" + name + "' may hold only letters, digits, '_', '.' and '-'");
    }
    return name;
  }

  private static NodeSpec parseNode(Map<String, Object> values, String location) {
    int id = requireInteger(values.get("id"), location + ".id", 0, Integer.MAX_VALUE - 1);
    int port = requireInteger(values.get("port"), location + ".port", 1, MAX_PORT);
    String name = requireName(values.getOrDefault("name", "node-" + id), location + ".name");
    if (!values.containsKey("zone")) {
      throw new IllegalArgumentException(location + " has no zone");
    }
    Set<NodeRole> roles = EnumSet.noneOf(NodeRole.class);
    for (Object role : requireList(values.get("roles"), location + ".roles")) {
      if (!ROLE_NAMES.contains(String.valueOf(role))) {
        throw new IllegalArgumentException(
            location + " has the unknown role '" + role + "'; the roles are " + ROLE_NAMES);
      }
      roles.add(NodeRole.values()[ROLE_NAMES.indexOf(role.toString())]);
    }
    if (roles.contains(NodeRole.LOOKUP)) {
      roles.add(NodeRole.WORKER);
      if (roles.size() > 2) {
        throw new IllegalArgumentException(
            location + " has the role lookup, which excludes all others but worker");
      }
    }
    return new NodeSpec(
        id,
        name,
        String.valueOf(values.get("zone")),
        values.getOrDefault("host", "127.0.0.1").toString(),
        port,
        requireInteger(
            values.getOrDefault("http_port", port + 1), location + ".http_port", 1, MAX_PORT),
        roles,
        requireName(values.getOrDefault("process", name), location + ".process"));
  }

  /** Returns the entries that have a value. An empty {@code knownKeys} permits every key. */
  private static Map<String, Object> requireMap(
      @Nullable Object value, String location, List<String> knownKeys) {
    if (!(value instanceof Map<?, ?> map)) {
      throw new IllegalArgumentException(location + " must be a mapping, but is " + value);
    }
    Map<String, Object> entries = new LinkedHashMap<>();
    for (var entry : map.entrySet()) {
      String key = String.valueOf(entry.getKey());
      if (!knownKeys.isEmpty() && !knownKeys.contains(key)) {
        throw new IllegalArgumentException(
            location + " has the unknown key '" + key + "'; the keys are " + knownKeys);
      }
      if (entry.getValue() != null) {
        entries.put(key, entry.getValue());
      }
    }
    return entries;
  }

  private static List<?> requireList(@Nullable Object value, String location) {
    if (value instanceof List<?> list && !list.isEmpty()) {
      return list;
    }
    throw new IllegalArgumentException(location + " must be a non-empty list, but is " + value);
  }

  private static int requireInteger(@Nullable Object value, String location, int min, int max) {
    if (value instanceof Integer number && number >= min && number <= max) {
      return number;
    }
    throw new IllegalArgumentException(
        location + " must be an integer from " + min + " to " + max + ", but is " + value);
  }
}
