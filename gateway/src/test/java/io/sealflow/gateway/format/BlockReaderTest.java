package io.sealflow.gateway.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.model.text.InputSchema;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class BlockReaderTest {
  private static final Schema SCHEMA =
      Schema.of(Field.of("id", FieldType.INT64), Field.of("note", FieldType.STRING));
  private static final String[] LINE_ENDS = {"\n", "\r\n", "\r", "\n\n"};
  private static final int BLOCK_COUNT = 5;

  static Stream<Arguments> listInputs() {
    String padding = "é".repeat(100);
    String longCell = "\"" + "7,x\n".repeat(BlockReader.BLOCK_BYTES / 3) + "\"";
    String row = "%d," + padding;
    return Stream.of(
        Arguments.of("\uFEFF\nid,note\n", row, "bad,row"),
        Arguments.of("id,note\n", "%d,\"" + padding + "\r\n\r\"\"\n\"", "bad,row"),
        Arguments.of("id,note\n", row, "1," + longCell),
        Arguments.of("id, note\n", row, "1, " + longCell),
        Arguments.of("id,note\n", row, "1,\"unclosed"),
        Arguments.of("id,note\n", row, "1,\"text\"after"),
        Arguments.of("id,note\n", row, "1," + "x".repeat(BlockReader.BLOCK_BYTES + 9)),
        Arguments.of("id,other\n", row, ""),
        Arguments.of("", "{\"id\":%d,\"note\":\"" + padding + "\"}", "not JSON"));
  }

  @ParameterizedTest(name = "input {index}")
  @MethodSource("listInputs")
  void readsTheSameRecordsAndErrorsAsOneThread(String header, String rowFormat, String specialRow)
      throws IOException {
    Random random = new Random(1);
    StringBuilder text = new StringBuilder(header);
    for (int id = 0; id < BLOCK_COUNT * BlockReader.BLOCK_BYTES / 200; id++) {
      text.append(id == 6000 ? specialRow : rowFormat.replace("%d", Integer.toString(id)));
      text.append(LINE_ENDS[random.nextInt(LINE_ENDS.length)]);
    }
    byte[] bytes = text.toString().getBytes(UTF_8);
    InputStream slowInput =
        new ByteArrayInputStream(bytes) {
          @Override
          public synchronized int available() {
            return 0;
          }
        };
    assertThat(readByLine(new ByteArrayInputStream(bytes)))
        .isNotEmpty()
        .isEqualTo(readByLine(slowInput));
  }

  private static Map<Long, Object> readByLine(InputStream input) throws IOException {
    TreeMap<Long, Object> records = new TreeMap<>();
    try {
      RecordInput.readRecords(
          input,
          InputSchema.of(SCHEMA),
          rows -> {
            for (int row = 0; row < rows.batch().rowCount(); row++) {
              assertThat(records.ceilingKey(rows.lines()[row])).isNull();
              records.put(rows.lines()[row], rows.batch().getRow(row));
            }
            rows.rejections().forEach(rejection -> records.put(rejection.line(), rejection));
          });
    } catch (InputFormatException exception) {
      records.put(0L, String.valueOf(exception.getMessage()));
    }
    return records;
  }
}
