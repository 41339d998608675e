package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.env.DiskClaim;
import io.sealflow.protocol.env.SourceWaits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskClaimFilesTest {
  private static final SourceWaits WAITS = new SourceWaits(2, 5);
  private static final DiskClaim WORKER_CLAIM = new DiskClaim(1, 0, 500, 300, 70, 900, 4, WAITS);

  @TempDir Path root;
  private long nowNanos;

  @Test
  void addsTheClaimsOfSiblingsThatStartLaterOrAreLinked() throws IOException {
    DiskClaimFiles ingest = openClaims(Files.createDirectories(root.resolve("data/ingest")));
    ingest.setOwnClaim(DiskClaim.JOURNAL_ONLY);
    assertThat(ingest.getTotalClaim()).isEqualTo(DiskClaim.JOURNAL_ONLY);

    openClaims(Files.createDirectory(root.resolve("data/worker-1"))).setOwnClaim(WORKER_CLAIM);
    Path target = Files.createDirectory(root.resolve("target"));
    DiskClaimFiles linked =
        openClaims(Files.createSymbolicLink(root.resolve("data/worker-2"), target));
    linked.setOwnClaim(WORKER_CLAIM);
    nowNanos += Duration.ofSeconds(2).toNanos();

    assertThat(ingest.getTotalClaim())
        .isEqualTo(linked.getTotalClaim())
        .isEqualTo(new DiskClaim(3, 1, 1000, 300, 140, 1800, 8, WAITS));
    linked.setOwnClaim(DiskClaim.JOURNAL_ONLY);
    nowNanos += Duration.ofMillis(20).toNanos();
    assertThat(ingest.getTotalClaim()).isEqualTo(new DiskClaim(3, 2, 500, 300, 70, 900, 4, WAITS));
  }

  @Test
  void ignoresDamagedClaimsAndOtherFiles() throws IOException {
    Path worker = Files.createDirectory(root.resolve("worker"));
    openClaims(worker).setOwnClaim(WORKER_CLAIM);
    byte[] bytes = Files.readAllBytes(worker.resolve("disk-claim"));
    bytes[5] ^= 1;
    Files.write(worker.resolve("disk-claim"), bytes);
    Files.createFile(root.resolve("notes.txt"));
    Files.createDirectory(root.resolve("lost+found"));

    assertThat(openClaims(Files.createDirectory(root.resolve("ingest"))).getTotalClaim())
        .isEqualTo(DiskClaim.NONE);
  }

  private DiskClaimFiles openClaims(Path directory) throws IOException {
    return new DiskClaimFiles(directory, () -> nowNanos);
  }
}
