package io.sealflow.cli.run;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RunLayoutTest {
  @Test
  void shardsGrowWithTheWorkUpToTheCores() {
    assertThat(new RunLayout(0, 1, 0, 32).chooseShardCount()).isOne();
    assertThat(new RunLayout(200_000_000, 1, 1, 32).chooseShardCount()).isOne();
    assertThat(new RunLayout(200_000_000, 1, 12, 32).chooseShardCount()).isEqualTo(3);
    assertThat(new RunLayout(1L << 40, 1, 1, 32).chooseShardCount()).isEqualTo(4);
    assertThat(new RunLayout(1L << 40, 1, 1, 2).chooseShardCount()).isOne();
  }
}
