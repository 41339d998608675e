package io.sealflow.gateway.kafka;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListTransactionsOptions;
import org.apache.kafka.clients.admin.TransactionListing;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lists the transactional ids of a Kafka cluster. Each is known only to its coordinator, so the
 * list needs the answers of all coordinators, but of no other broker.
 */
final class TransactionLister {
  private static final Logger LOGGER = LoggerFactory.getLogger(TransactionLister.class);

  /** The leaders of this topic's partitions are the coordinators. */
  private static final String STATE_TOPIC = "__transaction_state";

  /** Doubles after each attempt, so that a slow coordinator is heard too. */
  private static final Duration FIRST_ATTEMPT_TIMEOUT = Duration.ofSeconds(4);

  /** Together, the attempts outlast the time after which Kafka replaces a dead coordinator. */
  private static final int MAX_ATTEMPT_COUNT = 5;

  private final Admin admin;

  TransactionLister(Admin admin) {
    this.admin = admin;
  }

  /** Returns none for brokers before Kafka 3.0. */
  List<String> listTransactionalIds() throws InterruptedException, ExecutionException {
    for (int attemptIndex = 0; ; attemptIndex++) {
      try {
        return queryBrokers(FIRST_ATTEMPT_TIMEOUT.multipliedBy(1L << attemptIndex));
      } catch (ExecutionException exception) {
        if (exception.getCause() instanceof UnsupportedVersionException) {
          return List.of();
        }
        if (!(exception.getCause() instanceof RetriableException cause)
            || attemptIndex + 1 == MAX_ATTEMPT_COUNT) {
          throw exception;
        }
        LOGGER.warn("Listing Kafka's transactions again: {}", cause.getMessage());
      }
    }
  }

  /** Fails with a {@link TimeoutException} if a possible coordinator gives no answer. */
  private List<String> queryBrokers(Duration timeout)
      throws InterruptedException, ExecutionException {
    List<String> ids = new ArrayList<>();
    Optional<Set<Integer>> earlierCoordinatorIds = findCoordinatorIds();
    var options = new ListTransactionsOptions().timeoutMs((int) timeout.toMillis());
    var answers = admin.listTransactions(options).byBrokerId().get();
    Set<Integer> answeredIds = new TreeSet<>();
    for (var answer : answers.entrySet()) {
      try {
        answer.getValue().get().stream().map(TransactionListing::transactionalId).forEach(ids::add);
        answeredIds.add(answer.getKey());
      } catch (ExecutionException exception) {
        if (!(exception.getCause() instanceof RetriableException)) {
          throw exception;
        }
      }
    }
    Set<Integer> missingIds = new TreeSet<>(earlierCoordinatorIds.orElse(answers.keySet()));
    missingIds.addAll(findCoordinatorIds().orElse(Set.of()));
    missingIds.removeAll(answeredIds);
    if (!missingIds.isEmpty()) {
      throw new ExecutionException(
          new TimeoutException(
              "the brokers %s have not listed their transactions, which may include another import's"
                  .formatted(missingIds)));
    }
    return ids;
  }

  /** Returns empty if the topic may not be described, or a partition has no leader. */
  private Optional<Set<Integer>> findCoordinatorIds()
      throws InterruptedException, ExecutionException {
    try {
      Set<Integer> ids = new TreeSet<>();
      for (TopicPartitionInfo partition :
          KafkaClients.queryTopic(
                  () ->
                      admin.describeTopics(List.of(STATE_TOPIC)).topicNameValues().get(STATE_TOPIC))
              .partitions()) {
        Node leader = partition.leader();
        if (leader == null || leader.isEmpty()) {
          return Optional.empty();
        }
        ids.add(leader.id());
      }
      return Optional.of(ids);
    } catch (ExecutionException exception) {
      if (exception.getCause() instanceof AuthorizationException) {
        return Optional.empty();
      }
      throw exception;
    }
  }
}
