package io.sealflow.node;

import io.sealflow.protocol.env.DiskClaim;
import io.sealflow.protocol.env.DiskClaims;
import io.sealflow.protocol.env.SourceWaits;
import io.sealflow.protocol.wire.Checksums;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node's claim in its data directory, and reads those of the sibling directories on the
 * same file system. The file is overwritten in place and never synced, so a change needs no space.
 *
 * <pre>disk-claim: the components of {@link DiskClaim}, checksum(4)</pre>
 */
final class DiskClaimFiles implements DiskClaims {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskClaimFiles.class);

  private static final String FILE_NAME = "disk-claim";
  private static final int CLAIM_BYTES = 2 * Integer.BYTES + 7 * Long.BYTES;
  private static final int FILE_BYTES = CLAIM_BYTES + Integer.BYTES;
  private static final long READ_PERIOD_NANOS = Duration.ofMillis(20).toNanos();
  private static final long SCAN_PERIOD_NANOS = Duration.ofSeconds(2).toNanos();

  private final Path directory;
  private final LongSupplier nanoClock;
  private final FileChannel ownFile;
  private final List<FileChannel> siblingFiles = new ArrayList<>();
  private DiskClaim ownClaim = DiskClaim.NONE;
  private boolean isOwnClaimStored;
  private DiskClaim siblingClaim = DiskClaim.NONE;
  private long nextReadNanos;
  private long nextScanNanos;

  DiskClaimFiles(Path directory, LongSupplier nanoClock) throws IOException {
    this.directory = directory.toAbsolutePath();
    this.nanoClock = nanoClock;
    ownFile =
        FileChannel.open(
            directory.resolve(FILE_NAME), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    nextReadNanos = nanoClock.getAsLong();
    nextScanNanos = nextReadNanos;
  }

  @Override
  public synchronized void setOwnClaim(DiskClaim claim) {
    if (isOwnClaimStored && claim.equals(ownClaim)) {
      return;
    }
    ownClaim = claim;
    ByteBuffer bytes =
        ByteBuffer.allocate(FILE_BYTES)
            .putInt(claim.nodeCount())
            .putInt(claim.ingestNodeCount())
            .putLong(claim.checkpointBytes())
            .putLong(claim.maxStateFileBytes())
            .putLong(claim.growthBytes())
            .putLong(claim.shardBytes())
            .putLong(claim.waitingRowBytes())
            .putLong(claim.waits().awaitedBits())
            .putLong(claim.waits().sealedBits());
    try {
      isOwnClaimStored = ownFile.write(bytes.putInt(computeChecksum(bytes)).flip(), 0) > 0;
    } catch (IOException exception) {
      // The first write needs a block, and on a full disk the other nodes write nothing anyway.
      isOwnClaimStored = false;
      LOGGER.debug("Cannot write {} in {}", FILE_NAME, directory, exception);
    }
  }

  @Override
  public synchronized DiskClaim getTotalClaim() {
    long nowNanos = nanoClock.getAsLong();
    try {
      if (nowNanos - nextScanNanos >= 0) {
        nextScanNanos = nowNanos + SCAN_PERIOD_NANOS;
        openSiblingFiles();
      }
      if (nowNanos - nextReadNanos >= 0) {
        nextReadNanos = nowNanos + READ_PERIOD_NANOS;
        siblingClaim = DiskClaim.NONE;
        for (FileChannel file : siblingFiles) {
          siblingClaim = siblingClaim.addClaim(readClaim(file));
        }
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return ownClaim.addClaim(siblingClaim);
  }

  private void openSiblingFiles() throws IOException {
    for (FileChannel file : siblingFiles) {
      file.close();
    }
    siblingFiles.clear();
    Object device = Files.getAttribute(directory, "unix:dev");
    try (Stream<Path> siblings = Files.list(directory.resolveSibling("."))) {
      siblings.forEach(sibling -> openSiblingFile(sibling, device));
    } catch (IOException exception) {
      LOGGER.debug("Cannot list the siblings of {}", directory, exception);
    }
  }

  private void openSiblingFile(Path sibling, Object device) {
    try {
      if (Files.getAttribute(sibling, "unix:dev").equals(device)
          && !Files.isSameFile(sibling, directory)) {
        siblingFiles.add(FileChannel.open(sibling.resolve(FILE_NAME)));
      }
    } catch (IOException exception) {
      // It belongs to no node, to another user, or to a node of an earlier release.
      LOGGER.debug("{} has no readable {}", sibling, FILE_NAME, exception);
    }
  }

  private static DiskClaim readClaim(FileChannel file) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(FILE_BYTES);
    if (file.read(bytes, 0) < FILE_BYTES || bytes.getInt(CLAIM_BYTES) != computeChecksum(bytes)) {
      return DiskClaim.NONE;
    }
    bytes.flip();
    return new DiskClaim(
        bytes.getInt(),
        bytes.getInt(),
        bytes.getLong(),
        bytes.getLong(),
        bytes.getLong(),
        bytes.getLong(),
        bytes.getLong(),
        new SourceWaits(bytes.getLong(), bytes.getLong()));
  }

  private static int computeChecksum(ByteBuffer bytes) {
    return Checksums.computeCrc32c(bytes.duplicate().clear(), 0, CLAIM_BYTES);
  }
}
