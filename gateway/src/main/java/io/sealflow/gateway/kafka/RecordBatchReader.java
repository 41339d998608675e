package io.sealflow.gateway.kafka;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientRequest;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.NetworkClientUtils;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the batches of a topic as they are stored, with transaction markers and aborted records.
 * Kafka's consumer hides those, so this uses the network client beneath it.
 */
final class RecordBatchReader implements AutoCloseable {
  private static final int TIMEOUT_MILLIS = 30_000;
  private static final long RETRY_DELAY_MILLIS = 200;

  private final Admin admin;
  private final Metrics metrics = new Metrics();
  private final NetworkClient client;
  private @Nullable TopicDescription description;

  @SuppressWarnings("NullAway") // The client needs no metadata, sensor or telemetry.
  RecordBatchReader(KafkaClients kafka, Admin admin) {
    this.admin = admin;
    AdminClientConfig config = new AdminClientConfig(new HashMap<>(kafka.properties()));
    client =
        ClientUtils.createNetworkClient(
            config,
            config.getList(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG),
            config.getString(AdminClientConfig.CLIENT_ID_CONFIG),
            metrics,
            "sealflow",
            new LogContext(),
            new ApiVersions(),
            Time.SYSTEM,
            1,
            TIMEOUT_MILLIS,
            null,
            new ManualMetadataUpdater(),
            new DefaultHostResolver(),
            null,
            null);
  }

  /**
   * Returns the batch that holds or follows {@code offset}, and those after it that fit in {@code
   * maxBytes}. Waits for a leader that has one, however long that takes, as the consumer does.
   */
  Iterable<? extends RecordBatch> fetchBatches(TopicPartition partition, long offset, int maxBytes)
      throws InterruptedException, ExecutionException {
    while (true) {
      try {
        var batches = sendFetch(partition, offset, maxBytes);
        if (batches.iterator().hasNext()) {
          return batches;
        }
      } catch (IOException | RetriableException _) {
        // The partition may have another leader by the next attempt.
      }
      description = null;
      Thread.sleep(RETRY_DELAY_MILLIS);
    }
  }

  private Iterable<? extends RecordBatch> sendFetch(
      TopicPartition partition, long offset, int maxBytes)
      throws IOException, InterruptedException, ExecutionException {
    if (description == null) {
      description =
          KafkaClients.queryTopic(
                  () -> admin.describeTopics(List.of(partition.topic())).allTopicNames())
              .values()
              .iterator()
              .next();
    }
    Node leader =
        partition.partition() < description.partitions().size()
            ? description.partitions().get(partition.partition()).leader()
            : null;
    if (leader == null
        || leader.isEmpty()
        || !NetworkClientUtils.awaitReady(client, leader, Time.SYSTEM, TIMEOUT_MILLIS)) {
      return List.of();
    }
    var range =
        new FetchRequest.PartitionData(
            description.topicId(),
            offset,
            FetchRequest.INVALID_LOG_START_OFFSET,
            maxBytes,
            Optional.empty());
    ClientRequest request =
        client.newClientRequest(
            leader.idString(),
            FetchRequest.Builder.forConsumer(
                ApiKeys.FETCH.latestVersion(), 0, 0, Map.of(partition, range)),
            Time.SYSTEM.milliseconds(),
            true);
    var response =
        (FetchResponse)
            NetworkClientUtils.sendAndReceive(client, request, Time.SYSTEM).responseBody();
    response.error().maybeThrow();
    if (response.data().responses().isEmpty()) {
      // A broker answers so while a quota throttles the client.
      return List.of();
    }
    var fetched = response.data().responses().getFirst().partitions().getFirst();
    Errors.forCode(fetched.errorCode()).maybeThrow();
    return FetchResponse.recordsOrFail(fetched).batches();
  }

  @Override
  public void close() {
    client.close();
    metrics.close();
  }
}
