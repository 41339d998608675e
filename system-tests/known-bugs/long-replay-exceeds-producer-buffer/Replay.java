import io.sealflow.client.*;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** Sends the same events in two sessions, in order. Arguments: cluster directory, event count, buffer size. */
public class Replay {
  public static void main(String[] arguments) throws Exception {
    long eventCount = Long.parseLong(arguments[1]);
    var options = ProducerOptions.of("cards", "0").withMaxBufferedEvents(Integer.parseInt(arguments[2]));
    try (SealflowClient client = SealflowClient.connect(Path.of(arguments[0]))) {
      for (int session = 0; session < 2; session++) {
        AtomicLong failureCount = new AtomicLong();
        try (Producer producer = client.openProducer(options).join()) {
          for (long sequence = 0; sequence < eventCount; sequence++) {
            producer.send(sequence, List.of(sequence)).whenComplete((result, error) -> {
              if (error != null && failureCount.getAndIncrement() == 0) System.out.println(error);
            });
          }
          producer.flush().join();
        }
        System.out.println("session=" + session + " failure_count=" + failureCount);
      }
    }
  }
}
