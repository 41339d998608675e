package io.sealflow.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class CodecTest {
  @Test
  void stringsOfAnyLengthAreReadInSequence() throws IOException {
    List<String> values = List.of("", "\0", "Zürich 💳", "é".repeat(70_000));
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    for (String value : values) {
      Codec.STRING.write(value, new DataOutputStream(bytes));
    }
    DataInputStream input = new DataInputStream(new ByteArrayInputStream(bytes.toByteArray()));
    for (String value : values) {
      assertThat(Codec.STRING.read(input)).isEqualTo(value);
    }
    assertThat(input.available()).isZero();
  }

  @Test
  void stringHasTheLayoutOfReleasedCheckpoints() throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    Codec.STRING.write("aé", new DataOutputStream(bytes));
    assertThat(bytes.toByteArray()).asHexString().isEqualToIgnoringCase("0000000361c3a9");
  }
}
