package io.sealflow.cli.run;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.model.text.InputSchema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LastRecordFinderTest {
  private static final InputSchema SCHEMA =
      InputSchema.of(
          Schema.of(Field.of("text", FieldType.STRING), Field.of("count", FieldType.INT64)));

  @TempDir Path directory;

  /** A slash stands for a line break. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          text,count/x,1/"a/b",-      | 2
          text,count/x,1/"a/b/c",12   | 2
          text,count/"a/b",1/"c",-    | 3
          text,count/x,1/5" pipe,-    | 2
          text,count/"a/b",1/,        | 3
          text,count/x,1/"a           | 2
          text,"count"                | 0
          {"text":"x","count":1}/{"te | 1
          """)
  void countsTheLinesBeforeTheLastRecord(String text, long expectedCount) throws IOException {
    for (String lineBreak : new String[] {"\n", "\r\n"}) {
      Path file = Files.writeString(directory.resolve("input"), text.replace("/", lineBreak));

      assertThat(LastRecordFinder.countEarlierLines(FileSummary.summarizeFile(file), SCHEMA))
          .isEqualTo(expectedCount);
    }
  }

  /** A slash stands for a line break, and a percent sign for the first byte of two in UTF-8. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          text,count/x,1/%             | true
          text,count/x,1/,             | true
          text,count/x,1/"a/b          | true
          text,count/x,1               | false
          text,count/string,number/"a  | false
          {"text":"x","count":1}/{"te  | true
          """)
  void onlyAWellFormedRecordWithItsLineBreakIsComplete(String text, boolean isExpected)
      throws IOException {
    byte[] bytes = text.replace('/', '\n').replace('%', (char) 0xc3).getBytes(ISO_8859_1);
    Path file = Files.write(directory.resolve("input"), bytes);

    assertThat(LastRecordFinder.hasCompleteRecord(FileSummary.summarizeFile(file), SCHEMA))
        .isEqualTo(isExpected);
  }
}
