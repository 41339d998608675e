package io.sealflow.client;

import io.sealflow.protocol.log.EntryDigests;
import io.sealflow.protocol.topology.Source;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.LongStream;

/** Collects the digests of the saved events of one entry. */
final class DigestRecorder {
  private final LongStream.Builder savedRanges = LongStream.builder();
  private final LongStream.Builder requestStarts = LongStream.builder();
  private ByteBuffer hashes = ByteBuffer.allocate(0);
  private long lastSequence;

  void addRequestStart(long sequence) {
    requestStarts.add(sequence);
  }

  /** Adds the rows {@code fromRow} to {@code toRow - 1}, whose digests are {@code rowDigests}. */
  void addEvents(EventsRequest request, long[] rowDigests, int fromRow, int toRow) {
    int byteCount = (toRow - fromRow) * Integer.BYTES;
    if (hashes.remaining() < byteCount) {
      hashes = ByteBuffer.allocate(2 * hashes.position() + byteCount).put(hashes.flip());
    }
    for (int row = fromRow; row < toRow; row++) {
      long sequence = request.getSequence(row);
      if (hashes.position() == 0) {
        savedRanges.add(sequence);
      } else if (sequence != lastSequence + 1) {
        savedRanges.add(lastSequence).add(sequence);
      }
      lastSequence = sequence;
      hashes.putInt((int) (rowDigests[row] >>> Integer.SIZE));
    }
  }

  /** Ends the recording. */
  EntryDigests buildDigests(Source source, long acknowledgedSequence, int featureLevel) {
    boolean isFlagged =
        featureLevel >= EntryDigests.PATH_RULES_LEVEL && !source.fieldPaths().isEmpty();
    if (hashes.position() > 0) {
      savedRanges.add(lastSequence);
    }
    return new EntryDigests(
        savedRanges.build().toArray(),
        Arrays.copyOf(hashes.array(), hashes.position()),
        requestStarts.build().toArray(),
        source.schema().size(),
        source.getInputRevision() | (isFlagged ? EntryDigests.CURRENT_PATH_RULES_FLAG : 0),
        acknowledgedSequence);
  }
}
