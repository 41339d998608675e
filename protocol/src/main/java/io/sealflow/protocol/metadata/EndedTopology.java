package io.sealflow.protocol.metadata;

import io.sealflow.api.Schema;
import io.sealflow.protocol.topology.Feed;
import io.sealflow.protocol.topology.Output;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.protocol.topology.Topology;
import java.util.List;

/**
 * The stages, feeds and outputs that a replaced {@link Deployment} stored. The outputs have no
 * schemas, because nothing evaluates their rows any more.
 *
 * @param versionNumber that of the replaced version. A deployment of an earlier release also stored
 *     all versions before it
 */
public record EndedTopology(
    int versionNumber, List<Stage> stages, List<Feed> feeds, List<Output> outputs)
    implements MetadataRecord {
  static final Schema OMITTED_SCHEMA = new Schema(List.of());

  /**
   * Returns the elements of {@code replaced} that {@code next} omits. It omits none if an earlier
   * release started the replacement.
   */
  public static EndedTopology of(int versionNumber, Deployment replaced, Deployment next) {
    Topology topology = replaced.storedTopology();
    return new EndedTopology(
        versionNumber,
        topology.stages().subList(0, next.firstStage() - replaced.firstStage()),
        topology.feeds().subList(0, next.firstFeed() - replaced.firstFeed()),
        topology.outputs().subList(0, next.firstOutput() - replaced.firstOutput()).stream()
            .map(
                output ->
                    new Output(output.name(), output.stage(), OMITTED_SCHEMA, output.marksSteps()))
            .toList());
  }

  @Override
  public RecordKey getKey() {
    return RecordKey.of(RecordKey.Kind.ENDED_TOPOLOGY, 0, versionNumber);
  }
}
