package io.sealflow.model.text;

import java.time.ZoneId;
import java.time.zone.ZoneRules;

/**
 * Supplies the rules of named time zones. They differ between JDKs, so text that every replica
 * parses by itself must not use those of its own JDK.
 */
public interface ZoneRulesSource {
  /** For text that is parsed once, before it is saved. */
  ZoneRulesSource LOCAL = ZoneId::getRules;

  /** For text that replicas parse, and whose zones a deployment cannot know. */
  ZoneRulesSource NONE =
      zone -> {
        throw new IllegalArgumentException(
            "the rules of " + zone + " can differ between nodes; write the time with its offset");
      };

  ZoneRules getRules(ZoneId zone);
}
