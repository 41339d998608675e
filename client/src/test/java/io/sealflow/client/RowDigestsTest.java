package io.sealflow.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import org.junit.jupiter.api.Test;

class RowDigestsTest {
  private static final Schema SCHEMA = Schema.of(Field.of("text", FieldType.STRING));
  private static final boolean[] LAST_IS_NULL = {false, false, false, true};

  @Test
  void hashOfARowDoesNotDependOnItsDictionary() {
    long[] hashes = hashStrings(new long[] {0, 1, 0, 0}, "a", "b");

    assertThat(hashStrings(new long[] {4, 2, 1, 0}, "x", "a", "b", "y", "a")).isEqualTo(hashes);
    assertThat(hashes[0]).isEqualTo(hashes[2]).isNotEqualTo(hashes[1]).isNotEqualTo(hashes[3]);
  }

  private static long[] hashStrings(long[] indexes, String... dictionary) {
    Column column = new Column(FieldType.STRING, indexes, LAST_IS_NULL, dictionary);
    return RowDigests.hashRows(SCHEMA, Batch.of(indexes.length, column));
  }
}
