package io.sealflow.controller.store;

import io.sealflow.protocol.control.ControlException;
import io.sealflow.protocol.control.ControlException.Code;
import io.sealflow.protocol.metadata.BundleChunk;
import io.sealflow.protocol.metadata.BundleEncoding;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.Deployment;
import io.sealflow.protocol.metadata.PoisonDecisions;
import io.sealflow.protocol.metadata.RecordKey;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Keeps the active version's bundle, its corrected jars and the latest upload, which bounds
 * abandoned uploads.
 */
public final class BundleStore {
  private BundleStore() {}

  /** Adds {@code chunk} to {@code transaction}, and deletes the chunks of any other upload. */
  public static void storeChunk(
      ClusterMetadata metadata, BundleChunk chunk, Transaction transaction) {
    if (chunk.index() < 0
        || chunk.index() >= BundleEncoding.MAX_CHUNK_COUNT
        || chunk.bytes().length > BundleChunk.MAX_BYTES) {
      throw new ControlException(
          Code.INVALID_REQUEST,
          "chunk %d of %d bytes is out of range".formatted(chunk.index(), chunk.bytes().length));
    }
    Set<String> kept = new HashSet<>(Set.of(chunk.fingerprint()));
    Deployment deployed = metadata.getDeployment();
    if (deployed != null) {
      kept.add(deployed.fingerprint());
    }
    deleteOtherBundles(metadata, kept, transaction.require(Deployment.KEY).put(chunk));
  }

  public static void deleteOtherBundles(
      ClusterMetadata metadata, Set<String> keptFingerprints, Transaction transaction) {
    List<String> corrections = PoisonDecisions.getCorrectionFingerprints(metadata);
    for (BundleChunk chunk : metadata.getRecords(RecordKey.Kind.BUNDLE_CHUNK, BundleChunk.class)) {
      if (!keptFingerprints.contains(chunk.fingerprint())
          && !corrections.contains(chunk.fingerprint())) {
        transaction.delete(chunk.getKey());
      }
    }
  }

  public static BundleChunk requireChunk(ClusterMetadata metadata, String fingerprint, int index) {
    BundleChunk chunk =
        metadata.getRecord(BundleChunk.getKey(fingerprint, index), BundleChunk.class);
    if (chunk == null) {
      throw new ControlException(
          Code.CONFLICT,
          "chunk %d of bundle %.12s is absent; another pipeline may be being deployed"
              .formatted(index, fingerprint));
    }
    return chunk;
  }

  /** Makes {@code transaction} require the whole bundle of {@code deployment}, or throws. */
  public static void requireBundle(
      ClusterMetadata metadata, Deployment deployment, Transaction transaction) {
    List<BundleChunk> chunks = new ArrayList<>();
    for (int index = 0; index < deployment.chunkCount(); index++) {
      chunks.add(requireChunk(metadata, deployment.fingerprint(), index));
      transaction.require(chunks.getLast().getKey());
    }
    String fingerprint = BundleEncoding.computeFingerprint(BundleEncoding.joinChunks(chunks));
    if (!fingerprint.equals(deployment.fingerprint())) {
      throw new ControlException(
          Code.INVALID_REQUEST, "the uploaded bundle has the fingerprint " + fingerprint);
    }
  }
}
