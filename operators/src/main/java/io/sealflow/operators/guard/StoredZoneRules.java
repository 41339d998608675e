package io.sealflow.operators.guard;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectInputFilter;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.UncheckedIOException;
import java.time.ZoneId;
import java.time.zone.ZoneRules;
import java.util.Map;
import java.util.TimeZone;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The time zone database of the JDK that has deployed some jars. Their code uses it instead of each
 * worker's. The stored form is the JDK's serialized form, which is exact and stable.
 */
public final class StoredZoneRules {
  private static final ObjectInputFilter FILTER =
      ObjectInputFilter.Config.createFilter(
          "java.util.TreeMap;java.util.Map$Entry;java.time.Ser;java.time.zone.*;java.util.TimeZone;sun.util.calendar.ZoneInfo;!*");

  /** A class loader whose classes may have stored rules. */
  public interface Owner {
    @Nullable StoredZoneRules getZoneRules();
  }

  private final TreeMap<String, ZoneRules> rulesById;

  /** The same zones for {@link TimeZone}, which the JDK reads separately; empty if unused. */
  private final TreeMap<String, TimeZone> timeZonesById;

  public StoredZoneRules(Map<String, ZoneRules> rulesById, Map<String, TimeZone> timeZonesById) {
    this.rulesById = new TreeMap<>(rulesById);
    this.timeZonesById = new TreeMap<>(timeZonesById);
  }

  /** Returns the rules of this JDK. */
  public static StoredZoneRules readLocalRules(boolean includesTimeZones) {
    Map<String, TimeZone> timeZones = new TreeMap<>();
    if (includesTimeZones) {
      TimeZone.availableIDs().forEach(id -> timeZones.put(id, getLocalTimeZone(id)));
    }
    return new StoredZoneRules(ZoneRulesOverride.getLocalRules(), timeZones);
  }

  /** {@link TimeZone#getTimeZone(String)} would print a warning for each three-letter id. */
  private static TimeZone getLocalTimeZone(String id) {
    TimeZone zone = TimeZone.getTimeZone(ZoneId.SHORT_IDS.getOrDefault(id, id));
    zone.setID(id);
    return zone;
  }

  /** Reads the result of {@link #encode}, and makes the JDK give the rules to their owner. */
  @SuppressWarnings({"unchecked", "BanSerializableRead"})
  public static StoredZoneRules installRules(byte[] bytes) {
    try (ObjectInputStream input = new ObjectInputStream(new ByteArrayInputStream(bytes))) {
      input.setObjectInputFilter(FILTER);
      StoredZoneRules rules =
          new StoredZoneRules(
              (Map<String, ZoneRules>) input.readObject(),
              (Map<String, TimeZone>) input.readObject());
      ZoneRulesOverride.overrideDifferingZones(rules.rulesById);
      return rules;
    } catch (IOException | ClassNotFoundException exception) {
      throw new IllegalArgumentException("the stored time zone rules are corrupt", exception);
    }
  }

  public byte[] encode() {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ObjectOutputStream output = new ObjectOutputStream(bytes)) {
      output.writeObject(rulesById);
      output.writeObject(timeZonesById);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return bytes.toByteArray();
  }

  static @Nullable StoredZoneRules findRules(Class<?> type) {
    return type.getClassLoader() instanceof Owner owner ? owner.getZoneRules() : null;
  }

  Map<String, ZoneRules> getRulesById() {
    return rulesById;
  }

  Map<String, TimeZone> getTimeZonesById() {
    return timeZonesById;
  }
}
