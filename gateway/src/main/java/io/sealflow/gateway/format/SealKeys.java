package io.sealflow.gateway.format;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.model.text.ValueText;
import io.sealflow.model.text.ZoneRulesSource;
import io.sealflow.protocol.batch.TimestampFormat;
import io.sealflow.protocol.seal.SealKey;
import io.sealflow.protocol.topology.SealSpec;
import io.sealflow.protocol.topology.Source;
import java.util.List;
import java.util.stream.IntStream;

/** Parses the seal keys and times that commands and HTTP requests name. */
public final class SealKeys {
  private SealKeys() {}

  /** Returns the key fields of the seal of {@code source}; none if it has no seal. */
  public static List<Field> getKeyFields(Source source) {
    SealSpec seal = source.seal();
    return seal == null
        ? List.of()
        : seal.keyFields().stream().map(source.schema()::getField).toList();
  }

  /**
   * Parses the time of a seal as a value of the timestamp field that {@code source} is sealed on.
   */
  public static long parseTime(Source source, String text) {
    SealSpec seal = source.seal();
    TimestampFormat format =
        seal == null || !seal.isTimed()
            ? TimestampFormat.DEFAULT
            : source.getTimestampFormat(seal.timeField());
    return (Long)
        ValueText.parseValue(FieldType.TIMESTAMP, text, format, ZoneRulesSource.of(source.zones()));
  }

  /** Parses one text for each key field, or throws {@link IllegalArgumentException}. */
  public static SealKey parseKey(Source source, List<String> texts) {
    List<Field> fields = getKeyFields(source);
    if (texts.size() != fields.size()) {
      throw new IllegalArgumentException(
          "the key %s must have one value for each of the key fields %s of source '%s'"
              .formatted(texts, fields.stream().map(Field::name).toList(), source.name()));
    }
    return SealKey.ofValues(
        IntStream.range(0, texts.size())
            .mapToObj(
                index ->
                    ValueText.parseValue(
                        fields.get(index).type(),
                        texts.get(index),
                        TimestampFormat.DEFAULT,
                        ZoneRulesSource.of(source.zones())))
            .toList());
  }
}
