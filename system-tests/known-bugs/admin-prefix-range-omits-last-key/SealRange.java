import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SealflowClient;
import io.sealflow.protocol.seal.KeyRange;
import io.sealflow.protocol.seal.SealKey;
import io.sealflow.protocol.seal.SealMap;
import java.nio.file.Path;
import java.util.List;

/** Sends one event for each region, removes the producer, and seals the regions a to c as an operator. */
public class SealRange {
  public static void main(String[] arguments) {
    boolean hasFullBounds = Boolean.parseBoolean(arguments[1]);
    try (var client = SealflowClient.connect(Path.of(arguments[0]))) {
      try (var producer = client.openProducer(ProducerOptions.of("payments", "0")).join()) {
        for (String region : List.of("a", "b", "c", "d")) {
          producer.send(List.of(region, 7L, 100L)).join();
        }
        for (List<?> first : List.of(List.of("x"), List.of("x", 5L))) {
          try {
            producer.seal(List.of(new KeyRange(SealKey.ofValues(first), SealKey.ofValues(List.of("x")))), 1000).join();
          } catch (IllegalArgumentException refusal) {
            System.out.println("Producer.seal from " + first + " to [x]: " + refusal.getMessage());
          }
        }
      }
      client.getAdminClient().removeProducer("payments", "0").join();
      SealKey first = SealKey.ofValues(hasFullBounds ? List.of("a", Long.MIN_VALUE) : List.of("a"));
      SealKey last = SealKey.ofValues(hasFullBounds ? List.of("c", Long.MAX_VALUE) : List.of("c"));
      try {
        client.getAdminClient().sealSource("payments", SealMap.ofRanges(List.of(new KeyRange(first, last)), 1000)).join();
        System.out.println("sealed");
      } catch (IllegalArgumentException refusal) {
        System.out.println("refused");
      }
    }
  }
}
