package io.sealflow.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

/** Users wrap producers, and a further abstract method would break their implementations. */
class ProducerInterfaceTest {
  private static final String PUBLISHED_METHODS =
      """
      abort close findBackpressure findEarlierDefinition flush flushAutoSeal getLastSavedSequence
      getLegacySequenceCount getSchema getSealedRegion getSessionId getSource isRangeSaved seal seal
      sealAll send send sendBatch sendBatch sendBatch sendParsedBatch
      """;

  @Test
  void hasOnlyThePublishedAbstractMethods() {
    assertThat(
            Arrays.stream(Producer.class.getMethods())
                .filter(method -> Modifier.isAbstract(method.getModifiers()))
                .map(Method::getName))
        .containsExactlyInAnyOrder(PUBLISHED_METHODS.strip().split("\\s+"));
  }
}
