import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.log.LogMessages;
import io.sealflow.client.SealflowClient;
import io.sealflow.protocol.call.ControlRequest;
import io.sealflow.protocol.log.LogRequests;
import io.sealflow.protocol.log.ProducerState;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Appends one event as the producer 'faulty' until a line arrives on stdin, and then rolls. Arguments: cluster directory, credential file, end offset. */
public final class FaultyClient {
  private static final long WRITER_ID = 1;

  public static void main(String[] arguments) throws Exception {
    SealflowClient client = SealflowClient.connect(Path.of(arguments[0]), Path.of(arguments[1]));
    var description = callController(client, new LogRequests.JoinSource("events", "faulty", true));
    var opened = callController(client, new LogRequests.OpenLog(
        new LogRequests.Session(description.log(), WRITER_ID, 0), description.lastWriterId()));
    System.out.println("opened");
    while (System.in.available() == 0) {
      for (int nodeId : opened.segment().getNodeIds()) {
        byte[] batch = BatchCodec.encode(new BatchBuilder(description.source().schema()).addRow(List.of(100L)).build());
        var append = new LogMessages.Append(description.log(), WRITER_ID, opened.segment().number(), 1, 0,
            List.of(new LogEntry.Events(0, 0, new long[0], new long[0], batch)), false);
        client.getLoop().execute(() -> client.getNetwork().getPeer(nodeId).send(new LogMessages.Appends(List.of(append))));
      }
      Thread.sleep(200);
    }
    var session = new LogRequests.Session(description.log(), WRITER_ID, opened.segment().number());
    callController(client, new LogRequests.RollLog(session, Long.parseLong(arguments[2]), ProducerState.INITIAL, List.of(), List.of()));
    System.exit(0);
  }

  private static <R> R callController(SealflowClient client, ControlRequest<R> request) {
    CompletableFuture<R> reply = new CompletableFuture<>();
    client.submit(() -> client.getControllerClient()
        .call(request, Duration.ofSeconds(20), reply::complete, reply::completeExceptionally));
    return reply.join();
  }
}
