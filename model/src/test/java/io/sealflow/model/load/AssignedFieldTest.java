package io.sealflow.model.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.model.Source;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The declaration {@code assigned: ingest}. */
class AssignedFieldTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          producers: 1;      arrival_time
          seal: [id, hour];  arrival_time
          seal: [sent_time]; sent_time
          """)
  void sourceIsSealedOnTheAssignedFieldByDefault(String setting, String expectedTime) {
    Source source =
        loadSource(
            "{id: int64, sent_time: timestamp, arrival_time: {type: timestamp, assigned: ingest}}, derived: {hour: \"window(arrival_time, '1h')\"}, "
                + setting);

    assertThat(source.assignedField()).isEqualTo("arrival_time");
    assertThat(source.seal().time().timestampField()).isEqualTo(expectedTime);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          id: int64, t: {type: timestamp, assigned: producer};               ingest
          id: int64, t: {type: int64, assigned: ingest};                     only to timestamp
          t: {type: timestamp, assigned: ingest};                            at least one
          id: int64, t: {type: timestamp, assigned: ingest, optional: true}; remove 'optional'
          id: int64, t: {type: timestamp, assigned: ingest, unique: true};   remove 'unique'
          id: int64, t: {type: timestamp, assigned: ingest, unit: s};        remove 'unit'
          id: int64, t: {type: timestamp, assigned: ingest, precision: ms};  remove 'precision'
          id: int64, t: {type: timestamp, assigned: ingest, path: a.b};      remove 'path'
          id: int64, s: &time {type: timestamp, assigned: ingest}, t: *time; only one such field
          """)
  void invalidDeclarationIsRefused(String fields, String message) {
    assertThatThrownBy(() -> loadSource("{" + fields + "}")).hasMessageContaining(message);
  }

  private static Source loadSource(String fields) {
    return PipelineLoader.loadText(
            "pipeline: test\nsources:\n  events: {fields: %s}\nsinks: [events]".formatted(fields))
        .getSource("events");
  }
}
