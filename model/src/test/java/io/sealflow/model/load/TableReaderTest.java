package io.sealflow.model.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.model.LookupTable;
import io.sealflow.model.Position;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.text.InputSchema;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TableReaderTest {
  private static final Schema SCHEMA =
      Schema.of(Field.of("id", FieldType.STRING), Field.of("amount", FieldType.STRING));

  @Test
  void readsAHeaderWithALineBreak() {
    String text = "id,amount,\"Name\n(last,middle,first)\"\n1,2,x\n";

    assertThat(readTable(text, RuleVersion.CURRENT).rowCount()).isEqualTo(1);
    assertThat(readTable(text, RuleVersion.V2).rowCount()).isEqualTo(2);
  }

  @Test
  void refusesAnEmptySurplusCellUnlessTheTableIsDeployed() {
    String text = "id,amount,note\n3,1,250.00,\n";

    assertThatThrownBy(() -> readTable(text, RuleVersion.CURRENT))
        .hasMessageContaining("line 2: the row has 4 cells, but the header has 3");
    assertThat(readTable(text, RuleVersion.V2).rowCount()).isEqualTo(1);
  }

  private static LookupTable readTable(String text, RuleVersion rules) {
    return new TableReader(_ -> text.getBytes(UTF_8), new ZoneReader(Map.of()), rules)
        .readTable(
            new Node.Scalar(Position.START, "table.csv", true, 0),
            InputSchema.of(SCHEMA),
            List.of("id"));
  }
}
