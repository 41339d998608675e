package io.sealflow.gateway.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.model.load.PipelineLoader;
import io.sealflow.model.text.InputSchema;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Fields with a {@code path}, in JSON and CSV. */
class FieldPathTest {
  private static final String PIPELINE =
      """
      pipeline: test
      sources:
        events:
          fields:
            id: {type: int64, path: card.id}
            city: {type: string, optional: true, path: merchant.address.city}
            amount: {type: decimal, scale: 2, optional: true, path: total}
            address: {type: string, optional: true}
            city_id: {type: int64, optional: true, path: merchant.address.id}
      sinks: [events]
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          {"card":{"id":1},"merchant":{"address":{"city":"Oslo","id":7}},"total":"2.5"} ; [1, Oslo, 2.50, null, 7]
          {"id":9,"amount":9,"card":{"issuer":{"id":8},"id":1},"other":{"city":"Rome"}} ; [1, null, null, null, null]
          {"card":{"id":1},"merchant":null}                                             ; [1, null, null, null, null]
          {"card":{"id":1},"merchant":{"address":{}}}                                   ; [1, null, null, null, null]
          {"Card":{"ID":1},"merchant.address.city":"Oslo"}                              ; [1, Oslo, null, null, null]
          {"id":1}                                                                      ; field 'id': a value is required
          {"card":"4111"}                                                               ; 'card' on its path is not an object
          {"card":{"id":1},"merchant":[{"address":{"city":"Oslo"}}]}                    ; 'merchant' on its path is not an object
          {"card":{"id":1},"merchant":{"adress":{"city":"Oslo"}}}                       ; the key 'adress' is no field
          {"card":{"id":1},"card.id":2}                                                 ; it occurs twice
          {"card":{"id":{"value":1}}}                                                   ; the value is an object
          {"card":{"id":1,"address":"Main Street"}}                                     ; Declare the field's 'path'
          id,card.id,city\\n9,1,Oslo                                                    ; [1, Oslo, null, null, null]
          {"card":{"id":1},"merchant":{"Address.City":"Oslo"}}                          ; [1, Oslo, null, null, null]
          {"card":{"id":1},"merchant.address":{"city":"Oslo"},"merchant":{"address.id":7}} ; [1, Oslo, null, null, 7]
          {"card":{"id":1},"merchant":{"address_city":"Oslo"}}                          ; the key 'address_city' is no field
          {"card":{"id":1},"merchant_address":{"city":"Oslo"}}                          ; the key 'merchant_address' is no field
          Card.ID,Merchant.Address.City,TOTAL\\n1,Oslo,2                                ; [1, Oslo, 2.00, null, null]
          id,Card.Id,city,Merchant.Address.City\\n9,1,Rome,Oslo                         ; [1, Oslo, null, null, null]
          Card.Id,card.id\\n9,1                                                         ; [1, null, null, null, null]
          """)
  void readsTheValueAtThePathOrNamesTheCause(String text, String expected) throws IOException {
    assertThat(readOutcomes(text)).singleElement().asString().contains(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"merchant_address_city", "merchant.adress.city", "Merchant/Address/City", "totl"})
  void columnThatResemblesThePathOfAnAbsentFieldIsRefused(String column) {
    assertThatThrownBy(() -> readOutcomes("id," + column + "\n1,2"))
        .hasMessageContaining("the column '" + column + "' is no field");
  }

  private static List<String> readOutcomes(String text) throws IOException {
    var source = PipelineLoader.loadText(PIPELINE).getSource("events");
    List<String> outcomes = new ArrayList<>();

    RecordInput.readRecords(
        new ByteArrayInputStream(text.replace("\\n", "\n").getBytes(StandardCharsets.UTF_8)),
        new InputSchema(source.sentSchema(), source.timestampFormats(), source.fieldPaths()),
        rows -> {
          IntStream.range(0, rows.batch().rowCount())
              .forEach(row -> outcomes.add(rows.batch().getRow(row).toString()));
          rows.rejections().forEach(rejection -> outcomes.add(rejection.toString()));
        });
    return outcomes;
  }

  @ParameterizedTest
  @CsvSource({
    "address.street, overlaps",
    "merchant.address, overlaps",
    "card..id, up to 16 keys",
    "$.card.id, up to 16 keys",
    "'\"cards[0].id\"', up to 16 keys"
  })
  void invalidPathIsRefused(String path, String message) {
    assertThatThrownBy(() -> PipelineLoader.loadText(PIPELINE.replace("card.id", path)))
        .hasMessageContaining(message);
  }
}
