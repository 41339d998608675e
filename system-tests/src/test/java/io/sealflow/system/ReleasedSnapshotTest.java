package io.sealflow.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.controller.store.MetadataStateMachine;
import io.sealflow.protocol.archive.Archive;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.MetadataScope;
import io.sealflow.protocol.metadata.MetadataSnapshot;
import io.sealflow.protocol.seal.EncodedStep;
import io.sealflow.protocol.seal.SealStep;
import io.sealflow.protocol.wire.RecordCodec;
import io.sealflow.protocol.wire.SoftwareRelease;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Decodes the seal steps in the Raft snapshot of each earlier release. */
class ReleasedSnapshotTest {
  @ParameterizedTest
  @ValueSource(strings = {"c5113af", "b34eadf1", "25aab069"})
  void stepsSurviveEveryFeatureLevel(String commit) throws IOException {
    ClusterMetadata released = readRaftSnapshot(commit);
    List<SealStep> expectedSteps = decodeSteps(released);
    assertThat(expectedSteps).isNotEmpty().noneMatch(SealStep::isMinor);
    assertThat(expectedSteps.getLast().number()).isEqualTo(released.getLastStep());

    RecordCodec<MetadataSnapshot> codec = RecordCodec.of(MetadataSnapshot.class);
    MetadataSnapshot snapshot = released.createSnapshot(MetadataScope.NODE);
    SoftwareRelease release = SoftwareRelease.CURRENT;
    for (int level = release.minLevel(); level <= release.maxLevel(); level++) {
      snapshot = codec.decodeWithLevel(codec.encodeWithLevel(snapshot, level));
      // The earlier release of a rolling upgrade decodes exactly that level.
      for (int index = 0; index < expectedSteps.size(); index++) {
        assertThat(
                RecordCodec.of(SealStep.class).decode(snapshot.steps().get(index).bytes(), level))
            .isEqualTo(expectedSteps.get(index));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"c5113af", "b34eadf1", "25aab069"})
  void stepsThatWereCopiedIntoSnapshotOfLevelFourAreDecoded(String commit) throws IOException {
    ClusterMetadata released = readRaftSnapshot(commit);
    MetadataSnapshot snapshot = released.createSnapshot(MetadataScope.NODE);
    MetadataSnapshot copy =
        new MetadataSnapshot(
            snapshot.version(),
            snapshot.entries(),
            snapshot.lastStep(),
            snapshot.steps().stream().map(step -> new EncodedStep(4, step.bytes())).toList(),
            snapshot.closures());

    ClusterMetadata restored = new ClusterMetadata();
    restored.installSnapshot(Archive.decodeSnapshot(Archive.encodeSnapshot(copy)));

    assertThat(decodeSteps(restored)).isNotEmpty().isEqualTo(decodeSteps(released));
  }

  private static List<SealStep> decodeSteps(ClusterMetadata metadata) {
    return LongStream.rangeClosed(metadata.getTrimmedStep() + 1, metadata.getLastStep())
        .mapToObj(metadata::getStep)
        .toList();
  }

  private static ClusterMetadata readRaftSnapshot(String commit) throws IOException {
    MetadataStateMachine state = new MetadataStateMachine();
    state.restoreSnapshot(Files.readAllBytes(Path.of("released-data", commit, "raft-state")));
    return state.getMetadata();
  }
}
