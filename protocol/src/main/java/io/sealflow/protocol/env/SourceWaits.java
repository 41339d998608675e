package io.sealflow.protocol.env;

import io.sealflow.protocol.topology.Topology;

/**
 * Which sources the oldest rows of some buffers wait for. Each component has a bit for each source.
 * Sources that share a bit lead only if none of them is awaited.
 *
 * @param awaitedBits the sources that must seal further to release such rows
 * @param sealedBits the sources that have sealed such rows, which only wait for other sources
 */
public record SourceWaits(long awaitedBits, long sealedBits) {
  public static final SourceWaits NONE = new SourceWaits(0, 0);

  /** Returns the bit of the source named {@code source}, or 0 if {@code topology} has none. */
  public static long getBit(Topology topology, String source) {
    for (int index = 0; index < topology.sources().size(); index++) {
      if (topology.sources().get(index).name().equals(source)) {
        return 1L << (index % Long.SIZE);
      }
    }
    return 0;
  }

  public SourceWaits addWaits(SourceWaits other) {
    return new SourceWaits(awaitedBits | other.awaitedBits, sealedBits | other.sealedBits);
  }

  /** Returns whether events of the source with {@code bit} add rows, and its seals release none. */
  public boolean isLeading(long bit) {
    return (sealedBits & ~awaitedBits & bit) != 0;
  }
}
