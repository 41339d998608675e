package io.sealflow.system;

import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SealflowClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/** A producer of any release that sends the ids 0, 1, ... and prints how many were acknowledged. */
final class UpgradeLoad {
  private static final int BATCH_EVENT_COUNT = 10;

  private UpgradeLoad() {}

  /**
   * Takes the cluster's directory, the producer's name, and a file whose creation ends the load.
   */
  public static void main(String[] arguments) throws InterruptedException {
    String name = arguments[1];
    try (SealflowClient client = SealflowClient.connect(Path.of(arguments[0]));
        Producer producer =
            client
                .openProducer(ProducerOptions.of("events", name).withoutSessionTimeout())
                .join()) {
      long sentCount = 0;
      long time = Long.MIN_VALUE;
      for (; Files.notExists(Path.of(arguments[2])); sentCount += BATCH_EVENT_COUNT) {
        time = Math.max(time, System.currentTimeMillis());
        sendEvents(producer, name, sentCount, time);
        producer.seal(time).join();
        Thread.sleep(20);
      }
      producer.sealAll().join();
      System.out.println(sentCount);
    }
  }

  private static void sendEvents(Producer producer, String name, long firstId, long time) {
    LongStream.range(firstId, firstId + BATCH_EVENT_COUNT)
        .mapToObj(id -> producer.send(List.of(name, id, time)))
        .toList()
        .forEach(CompletableFuture::join);
  }
}
