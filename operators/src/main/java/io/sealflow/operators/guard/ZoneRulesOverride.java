package io.sealflow.operators.guard;

import java.time.zone.ZoneRules;
import java.time.zone.ZoneRulesException;
import java.time.zone.ZoneRulesProvider;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Answers the JDK's requests for the rules of one zone with those of the nearest caller that has
 * {@link StoredZoneRules}. Unlike a rewritten call, that covers parsers and reflection. It is
 * installed only for zones whose stored rules differ from this JDK's, because it walks the stack.
 */
final class ZoneRulesOverride extends ZoneRulesProvider {
  private static final StackWalker STACK_WALKER =
      StackWalker.getInstance(
          Set.of(StackWalker.Option.RETAIN_CLASS_REFERENCE, StackWalker.Option.SHOW_HIDDEN_FRAMES));

  private static final Map<String, ZoneRules> LOCAL_RULES =
      getAvailableZoneIds().stream()
          .collect(Collectors.toUnmodifiableMap(id -> id, id -> getRules(id, false)));
  private static final Set<String> OVERRIDDEN_IDS = new HashSet<>();

  private final String zoneId;

  private ZoneRulesOverride(String zoneId) {
    this.zoneId = zoneId;
  }

  static Map<String, ZoneRules> getLocalRules() {
    return LOCAL_RULES;
  }

  static synchronized void overrideDifferingZones(Map<String, ZoneRules> storedRules) {
    for (String id : storedRules.keySet()) {
      if (!LOCAL_RULES.containsKey(id) && OVERRIDDEN_IDS.add(id)) {
        registerProvider(new ZoneRulesOverride(id));
      }
    }
    LOCAL_RULES.forEach(
        (id, rules) -> {
          if (!rules.equals(storedRules.get(id)) && OVERRIDDEN_IDS.add(id)) {
            getProvidersById().put(id, new ZoneRulesOverride(id));
          }
        });
  }

  /** The JDK has no method that replaces a provider. Nodes run only on one feature release. */
  @SuppressWarnings("unchecked")
  private static Map<String, ZoneRulesProvider> getProvidersById() {
    try {
      return (Map<String, ZoneRulesProvider>)
          new UnsafeAccess().readStaticField(ZoneRulesProvider.class.getDeclaredField("ZONES"));
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("this JDK does not accept stored time zone rules", exception);
    }
  }

  @Override
  protected Set<String> provideZoneIds() {
    return Set.of(zoneId);
  }

  @Override
  protected ZoneRules provideRules(String id, boolean forCaching) {
    StoredZoneRules stored = findCallersRules();
    ZoneRules rules = (stored == null ? LOCAL_RULES : stored.getRulesById()).get(id);
    if (rules == null) {
      throw new ZoneRulesException("Unknown time-zone ID: " + id);
    }
    return rules;
  }

  @Override
  protected NavigableMap<String, ZoneRules> provideVersions(String id) {
    return new TreeMap<>(Map.of("stored", provideRules(id, false)));
  }

  private static @Nullable StoredZoneRules findCallersRules() {
    return STACK_WALKER
        .walk(
            frames ->
                frames
                    .map(frame -> StoredZoneRules.findRules(frame.getDeclaringClass()))
                    .filter(Objects::nonNull)
                    .findFirst())
        .orElse(null);
  }
}
