package io.sealflow.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.Producer;
import io.sealflow.gateway.format.ParsedRows;
import io.sealflow.protocol.batch.Batch;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecordSenderTest {
  /** An earlier release may have saved a text that this one finds malformed. */
  @ParameterizedTest
  @CsvSource({
    "true, false, OUTCOME_UNKNOWN, 0",
    "true, true, '', 1",
    "false, false, INVALID_EVENT, 0",
    "false, true, INVALID_EVENT, 0"
  })
  void malformedRetryIsInvalidOnlyIfItsNumberHasNoEvent(
      boolean isSaved, boolean isImmutable, String expectedCode, int expectedDuplicateCount) {
    Map<String, Object> results = Map.of("getLastSavedSequence", 5L, "isRangeSaved", isSaved);
    Producer producer =
        (Producer)
            Proxy.newProxyInstance(
                Producer.class.getClassLoader(),
                new Class<?>[] {Producer.class},
                (_, method, _) -> results.get(method.getName()));
    List<String> codes = new ArrayList<>();
    RecordSender sender =
        new RecordSender(producer, 0, (rejection, _) -> codes.add(rejection.code()));
    sender.setInputImmutable(isImmutable);
    var rejection = new ParsedRows.Rejection(1, "INVALID_EVENT", "a key is misspelled");

    sender.accept(
        new ParsedRows(Batch.of(0), new long[0], List.of(rejection), List.of(), null, List.of()));

    assertThat(String.join(",", codes)).isEqualTo(expectedCode);
    assertThat(sender.getDuplicateCount()).isEqualTo(expectedDuplicateCount);
  }
}
