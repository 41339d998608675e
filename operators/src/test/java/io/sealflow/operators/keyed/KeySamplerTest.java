package io.sealflow.operators.keyed;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.engine.KeyShare;
import org.junit.jupiter.api.Test;

class KeySamplerTest {
  private final KeySampler sampler = new KeySampler();
  private int nextKey;

  @Test
  void aPeriodicHotKeyIsFoundAndLaterForgotten() {
    for (int batch = 0; batch < 10_000; batch++) {
      sampler.addRows(1024, row -> row % 4 == 0 ? "hot" : "key " + nextKey++);
    }
    assertThat(sampler.findHotKeys()).map(KeyShare::key).containsExactly("hot");
    assertThat(sampler.findHotKeys().getFirst().share()).isBetween(0.12, 0.4);

    sampler.addRows(5_000_000, _ -> "key " + nextKey++);
    assertThat(sampler.findHotKeys()).isEmpty();
  }

  @Test
  void aLongKeyIsCutBetweenCodePoints() {
    sampler.addRows(10, _ -> "a" + "😀".repeat(1000));

    assertThat(sampler.findHotKeys())
        .containsExactly(new KeyShare("a" + "😀".repeat(119) + "...", 1));
  }
}
