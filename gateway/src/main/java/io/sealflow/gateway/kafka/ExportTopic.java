package io.sealflow.gateway.kafka;

import java.time.Duration;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;

/** The id of an export's topic. A producer continues in a recreated topic without an error. */
final class ExportTopic {
  private static final Duration CHECK_PERIOD = Duration.ofSeconds(1);

  private final Admin admin;
  private final String name;
  private final String id;
  private long lastCheckNanos = System.nanoTime();

  ExportTopic(Admin admin, String name) throws InterruptedException, ExecutionException {
    this.admin = admin;
    this.name = name;
    id = KafkaClients.getTopicId(admin, name);
  }

  String getId() {
    return id;
  }

  /** Throws if the topic has another id. Asks Kafka at most once in {@link #CHECK_PERIOD}. */
  void checkUnchanged() throws InterruptedException, ExecutionException {
    if (System.nanoTime() - lastCheckNanos < CHECK_PERIOD.toNanos()) {
      return;
    }
    if (!KafkaClients.getTopicId(admin, name).equals(id)) {
      throw new IllegalStateException(
          "the topic '%s' was recreated during the export, and lacks its earlier records"
              .formatted(name));
    }
    lastCheckNanos = System.nanoTime();
  }
}
