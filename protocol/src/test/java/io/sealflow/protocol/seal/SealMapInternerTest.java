package io.sealflow.protocol.seal;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.columnar.bytes.WireReader;
import io.sealflow.columnar.bytes.WireWriter;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SealMapInternerTest {
  @Test
  void copiesThatWereDecodedAtDifferentStepsShareTheirBlocks() {
    Random random = new Random(1);
    SealMap region = createRegion(random, 20_000);
    Set<IntervalBlock> distinctBlocks = Collections.newSetFromMap(new IdentityHashMap<>());

    for (int index = 0; index < 24; index++) {
      region = region.union(createRegion(random, 10));
      WireWriter writer = new WireWriter();
      SealMapCodec.encode(region, writer);
      SealMap copy = SealMapCodec.decode(new WireReader(writer.toByteArray()));
      assertThat(copy).isEqualTo(region);
      distinctBlocks.addAll(List.of(copy.getBlocks()));
    }

    assertThat(distinctBlocks.stream().mapToInt(IntervalBlock::size).sum())
        .isLessThan(2 * region.getIntervalCount());
  }

  @Test
  void blocksDoNotDependOnHowAMapWasComputed() {
    Random random = new Random(2);
    SealMap expected = SealMap.EMPTY;
    SealMap interned = SealMap.EMPTY;

    for (int index = 0; index < 50; index++) {
      SealMap advance = createRegion(random, 200);
      expected = expected.union(advance);
      interned = SealMapInterner.internMap(interned.union(advance));
      assertThat(interned).isEqualTo(expected);
      assertThat(interned.getBlocks()).isEqualTo(SealMapInterner.internMap(expected).getBlocks());
    }
  }

  private static SealMap createRegion(Random random, int keyCount) {
    return SealMap.ofRanges(
        random
            .longs(keyCount)
            .mapToObj(value -> KeyRange.of(SealKey.ofValues(List.of("order-" + value))))
            .toList(),
        random.nextInt(3));
  }
}
