package io.sealflow.model.load;

import io.sealflow.model.Producers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads {@code producers}, {@code session_timeout} and {@code seal_period} of one source. */
final class ProducersReader {
  private static final List<String> GROUP_KEYS =
      List.of("members", "prefix", "session_timeout", "seal_period");
  private static final Duration DEFAULT_SESSION_TIMEOUT = Duration.ofSeconds(10);

  private final ErrorCollector errors;
  private final boolean hasUntimedSeal;
  private final Set<String> names = new LinkedHashSet<>();

  ProducersReader(ErrorCollector errors, boolean hasUntimedSeal) {
    this.errors = errors;
    this.hasUntimedSeal = hasUntimedSeal;
  }

  Producers readProducers(Node.Mapping source) {
    Node node = source.find("producers");
    List<Producers.Group> groups = List.of();
    if (node == null) {
      names.add("0");
    } else if (node instanceof Node.Mapping mapping) {
      groups = errors.getOrDefault(() -> readGroups(mapping), groups);
    } else {
      var _ = errors.tryGet(() -> readMembers(node, "producers", ""));
    }
    return new Producers(
        List.copyOf(names),
        groups,
        Objects.requireNonNullElse(readSessionTimeout(source), DEFAULT_SESSION_TIMEOUT),
        readDuration(source, "seal_period"));
  }

  private List<Producers.Group> readGroups(Node.Mapping groups) {
    if (groups.entries().isEmpty()) {
      throw ErrorCode.INVALID_VALUE.createException(
          groups.position(), "'producers' has no group; write 'producers: 0' to declare none");
    }
    return groups.entries().values().stream().map(this::readGroup).toList();
  }

  private Producers.Group readGroup(Node.Entry entry) {
    String name = entry.key().text();
    if (!(entry.value() instanceof Node.Mapping group)) {
      throw entry.value().createMismatch(name, "a group such as {members: 4}");
    }
    group.checkKeys(GROUP_KEYS, errors);
    Duration timeout = readSessionTimeout(group);
    if (hasUntimedSeal && timeout != null && !timeout.equals(Producers.NEVER)) {
      errors.add(
          ErrorCode.INVALID_VALUE,
          group.require("session_timeout").position(),
          "no producer expires, because 'seal' has no time field; remove 'session_timeout'");
    }
    Node members = group.require("members");
    Node prefix = group.find("prefix");
    if (prefix != null && members instanceof Node.Sequence) {
      errors.add(
          ErrorCode.INVALID_VALUE,
          prefix.position(),
          "'prefix' applies only if 'members' is a count; list the whole names instead");
    }
    return new Producers.Group(
        name,
        readMembers(members, "members", prefix == null ? name + "-" : readPrefix(prefix)),
        timeout,
        readDuration(group, "seal_period"));
  }

  /** Unlike other scalars, a prefix may be empty. */
  private static String readPrefix(Node node) {
    return (node instanceof Node.Scalar scalar ? scalar : node.asScalar("prefix")).text();
  }

  /** Reads a list of names, or a count of names that consist of {@code prefix} and an index. */
  private List<String> readMembers(Node node, String key, String prefix) {
    List<String> members = new ArrayList<>();
    if (node instanceof Node.Sequence list) {
      list.items().forEach(item -> members.add(addName(item.asScalar(key).text(), item)));
    } else {
      long count = node.asInteger(key, 0, Math.max(0, Limits.MAX_PRODUCERS - names.size()));
      for (int index = 0; index < count; index++) {
        members.add(addName(prefix + index, node));
      }
    }
    return List.copyOf(members);
  }

  private String addName(String name, Node node) {
    if (!names.add(name)) {
      throw ErrorCode.DUPLICATE_NAME.createException(
          node.position(), "'producers' lists '" + name + "' twice; remove one");
    }
    return name;
  }

  private @Nullable Duration readSessionTimeout(Node.Mapping section) {
    return section.find("session_timeout") instanceof Node.Scalar scalar
            && scalar.text().equals("never")
        ? Producers.NEVER
        : readDuration(section, "session_timeout");
  }

  private @Nullable Duration readDuration(Node.Mapping section, String key) {
    Node node = section.find(key);
    return node == null ? null : errors.tryGet(() -> ValueReader.readDuration(node, key));
  }
}
