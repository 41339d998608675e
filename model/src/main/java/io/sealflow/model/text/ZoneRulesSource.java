package io.sealflow.model.text;

import io.sealflow.columnar.time.StoredZone;
import java.time.ZoneId;
import java.time.zone.ZoneRules;
import java.util.List;

/**
 * Supplies the rules of named time zones. They differ between JDKs, so text that every replica
 * parses by itself must not use those of its own JDK.
 */
public interface ZoneRulesSource {
  /** For text that no deployment has rules for. */
  ZoneRulesSource LOCAL = ZoneId::getRules;

  /** For text that replicas parse, and whose zones a deployment cannot know. */
  ZoneRulesSource NONE =
      zone -> {
        throw new IllegalArgumentException(
            "the rules of " + zone + " can differ between nodes; write the time with its offset");
      };

  /** Returns the rules of {@code zones}, and this JDK's for every other zone. */
  static ZoneRulesSource of(List<StoredZone> zones) {
    return zone ->
        zones.stream()
            .filter(stored -> stored.id().equals(zone.getId()))
            .findFirst()
            .map(StoredZone::getZoneRules)
            .orElseGet(zone::getRules);
  }

  ZoneRules getRules(ZoneId zone);
}
