package io.sealflow.protocol.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.protocol.topology.Sink;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.protocol.topology.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NextVersionTest {
  @Test
  void topologyAboveTheLimitIsRefused() {
    PipelineVersions first =
        PipelineVersions.createInitial(
            new Deployment(createTopology("small", List.of()), "first", 1));
    Topology planned = createTopology("s".repeat(7 << 20), List.of());

    assertThatThrownBy(() -> NextVersion.allocateIds(first, planned, "second"))
        .hasMessageContainingAll("the topology of version 2", "the limit is 7340032");
  }

  /**
   * Up to {@code lastReleasedVersion}, a deployment stores all versions, as in earlier releases.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 5})
  void storedRecordsJoinToTheTopologiesOfAllVersions(int lastReleasedVersion) {
    Random random = new Random(lastReleasedVersion);
    Deployment deployment = new Deployment(createRandomTopology(random), "", 1);
    PipelineVersions expected = PipelineVersions.createInitial(deployment);
    List<PipelineVersion> stored = new ArrayList<>(expected.versions());
    List<EndedTopology> ended = new ArrayList<>();
    for (int number = 2; number <= 100; number++) {
      NextVersion next = NextVersion.allocateIds(expected, createRandomTopology(random), "");
      Deployment replaced = deployment;
      deployment =
          number <= lastReleasedVersion
              ? new Deployment(next.topology(), "", 1)
              : next.createDeployment(1);
      ended.add(EndedTopology.of(number - 1, replaced, deployment));
      stored.set(number - 2, expected.getActive().createRetiredRecord(next.version()));
      stored.add(next.version());
      expected =
          new PipelineVersions(
              next.topology(),
              Stream.concat(expected.versions().stream(), Stream.of(next.version())).toList());

      PipelineVersions actual = PipelineVersions.joinRecords(deployment, ended, stored);

      assertThat(actual.topology()).isEqualTo(expected.topology());
      assertThat(actual.versions())
          .map(PipelineVersion::sinks)
          .isEqualTo(expected.versions().stream().map(PipelineVersion::sinks).toList());
      assertThat(deployment.topology().stages())
          .hasSize(number)
          .endsWith(expected.topology().stages().get(number - 1));
    }
  }

  private static Topology createRandomTopology(Random random) {
    List<Sink> sinks = new ArrayList<>();
    for (String name : List.of("first", "second", "third")) {
      if (random.nextInt(3) > 0) {
        Schema schema = Schema.of(Field.of("field_" + random.nextInt(2), FieldType.INT64));
        sinks.add(new Sink(name, schema, List.of(), Sink.UNTIL_CONSUMED));
      }
    }
    return createTopology(random.nextInt() + "s".repeat(100_000), sinks);
  }

  private static Topology createTopology(String stageName, List<Sink> sinks) {
    Stage stage =
        new Stage(stageName, Stage.Mode.SEAL, 1, List.of(), List.of(), List.of(), List.of());
    return new Topology("test", List.of(), List.of(stage), List.of(), List.of(), sinks);
  }
}
