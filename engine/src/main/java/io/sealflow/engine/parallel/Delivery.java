package io.sealflow.engine.parallel;

import io.sealflow.protocol.seal.SealStep;

/** An input of one shard of a {@link ParallelPipeline}. */
public sealed interface Delivery {
  int stage();

  int shard();

  /** The encoded rows of {@code feed}. */
  record Rows(int stage, int shard, int feed, byte[] batch) implements Delivery {}

  /** A step, behind all rows that it awaits. */
  record Step(int stage, int shard, SealStep step) implements Delivery {}
}
