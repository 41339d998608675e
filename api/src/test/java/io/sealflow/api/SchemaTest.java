package io.sealflow.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class SchemaTest {
  private static final Schema SCHEMA =
      Schema.of(Field.of("id", FieldType.INT64), Field.of("name", FieldType.STRING));

  @Test
  void fieldsAreFoundByTheirExactName() {
    assertThat(SCHEMA.requireIndex("name")).isEqualTo(1);
    assertThat(SCHEMA.indexOf("Name")).isEqualTo(-1);
    assertThatThrownBy(() -> SCHEMA.requireIndex("Name"))
        .hasMessage("no field 'Name'; the fields are [id, name]");
  }

  @Test
  void int64BoundsAreInclusiveAndExactBeyondThePrecisionOfADouble() {
    long bound = (1L << 60) + 1;
    Field field = new Field("id", FieldType.INT64, false, bound, bound + 1);
    assertThat(field.containsLong(bound)).isTrue();
    assertThat(field.containsLong(bound + 1)).isTrue();
    assertThat(field.containsLong(bound - 1)).isFalse();
    assertThat(field.containsLong(bound + 2)).isFalse();
  }

  @Test
  void onlyAnUnboundedFieldContainsNaN() {
    assertThat(Field.of("rate", FieldType.FLOAT64).containsDouble(Double.NaN)).isTrue();
    assertThat(new Field("rate", FieldType.FLOAT64, false, 0.0, null).containsDouble(Double.NaN))
        .isFalse();
  }
}
