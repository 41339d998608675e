import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.log.LogMessages;
import io.sealflow.client.SealflowClient;
import io.sealflow.protocol.call.ControlRequest;
import io.sealflow.protocol.log.LogRequests;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Opens the log of the producer 'faulty' and sends each replica one event. Arguments: cluster directory, credential file, 1 if the events differ. */
public final class FaultyClient {
  private static final long WRITER_ID = 1;

  public static void main(String[] arguments) throws Exception {
    SealflowClient client = SealflowClient.connect(Path.of(arguments[0]), Path.of(arguments[1]));
    var description = callController(client, new LogRequests.JoinSource("events", "faulty", true));
    var opened = callController(client, new LogRequests.OpenLog(
        new LogRequests.Session(description.log(), WRITER_ID, 0), description.lastWriterId()));
    for (int attempt = 0; attempt < 20; attempt++) {
      for (int nodeId : opened.segment().getNodeIds()) {
        long id = 100 + nodeId * Long.parseLong(arguments[2]);
        byte[] batch = BatchCodec.encode(new BatchBuilder(description.source().schema()).addRow(List.of(id)).build());
        var append = new LogMessages.Append(description.log(), WRITER_ID, opened.segment().number(), 1, 0,
            List.of(new LogEntry.Events(0, 0, new long[0], new long[0], batch)), false);
        client.getLoop().execute(() -> client.getNetwork().getPeer(nodeId).send(new LogMessages.Appends(List.of(append))));
      }
      Thread.sleep(200);
    }
    System.exit(0);
  }

  private static <R> R callController(SealflowClient client, ControlRequest<R> request) {
    CompletableFuture<R> reply = new CompletableFuture<>();
    client.submit(() -> client.getControllerClient()
        .call(request, Duration.ofSeconds(20), reply::complete, reply::completeExceptionally));
    return reply.join();
  }
}
