package io.sealflow.operators.guard;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Set;
import java.util.TimeZone;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The JDK's zone methods that no {@link ZoneRulesOverride} reaches, with the calling class as a
 * last parameter.
 */
public final class PortableZones {
  private PortableZones() {}

  public static Set<String> getAvailableZoneIds(Class<?> caller) {
    StoredZoneRules stored = StoredZoneRules.findRules(caller);
    return new TreeSet<>(
        stored == null ? ZoneId.getAvailableZoneIds() : stored.getRulesById().keySet());
  }

  public static TimeZone getTimeZone(String id, Class<?> caller) {
    StoredZoneRules stored = StoredZoneRules.findRules(caller);
    if (stored == null) {
      return TimeZone.getTimeZone(id);
    }
    TimeZone zone = stored.getTimeZonesById().get(id);
    // As in the JDK, an id is a zone's name, a custom offset, or else means GMT.
    return zone != null
        ? (TimeZone) zone.clone()
        : TimeZone.getTimeZone(id.startsWith("GMT") ? id : "GMT");
  }

  public static TimeZone getTimeZone(ZoneId zone, Class<?> caller) {
    return zone instanceof ZoneOffset || zone.getId().matches("(UTC?|GMT)([+-].*)?")
        ? TimeZone.getTimeZone(zone)
        : getTimeZone(zone.getId(), caller);
  }

  public static String[] getAvailableIDs(Class<?> caller) {
    StoredZoneRules stored = StoredZoneRules.findRules(caller);
    return stored == null
        ? TimeZone.getAvailableIDs()
        : stored.getTimeZonesById().keySet().toArray(String[]::new);
  }

  public static String[] getAvailableIDs(int rawOffset, Class<?> caller) {
    return availableIDs(rawOffset, caller).toArray(String[]::new);
  }

  public static Stream<String> availableIDs(Class<?> caller) {
    return Arrays.stream(getAvailableIDs(caller));
  }

  public static Stream<String> availableIDs(int rawOffset, Class<?> caller) {
    return availableIDs(caller).filter(id -> getTimeZone(id, caller).getRawOffset() == rawOffset);
  }
}
