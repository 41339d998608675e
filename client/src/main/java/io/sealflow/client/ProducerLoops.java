package io.sealflow.client;

import io.sealflow.protocol.log.SessionStart;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Spreads a client's producers over event loops. One loop would encode the batches of many
 * producers in turn, and send or acknowledge nothing meanwhile (journal/client-loops.md). Used on
 * the client's own loop.
 */
final class ProducerLoops {
  /** A client with no more producers than this starts no further thread or connection. */
  private static final int MAX_OWN_PRODUCER_COUNT = 8;

  private static final int MAX_FURTHER_LOOP_COUNT =
      Math.min(3, Runtime.getRuntime().availableProcessors() / 2);

  private final @Nullable Supplier<SealflowClient> clientFactory;
  private final ReplayMemory replayMemory = new ReplayMemory();
  private final BufferMemory bufferMemory = new BufferMemory();
  private final CallbackExecutor callbacks;
  private final Producers ownProducers;
  private final List<SealflowClient> furtherClients = new ArrayList<>();
  private int nextIndex;

  /** {@code clientFactory} starts a further loop with its own connections; null if none can be. */
  ProducerLoops(SealflowClient client, @Nullable Supplier<SealflowClient> clientFactory) {
    this.clientFactory = clientFactory;
    callbacks = new CallbackExecutor(client.getLoop());
    client.addCloseListener(cause -> callbacks.close());
    ownProducers = client.createProducers(replayMemory, bufferMemory, callbacks);
  }

  CompletableFuture<ConnectorProducer> openProducer(ProducerOptions options, SessionStart start) {
    if (clientFactory == null
        || MAX_FURTHER_LOOP_COUNT == 0
        || ownProducers.getProducerCount() < MAX_OWN_PRODUCER_COUNT) {
      return ownProducers.open(options, start);
    }
    if (nextIndex == furtherClients.size()) {
      furtherClients.add(clientFactory.get());
    }
    SealflowClient further = furtherClients.get(nextIndex);
    nextIndex = (nextIndex + 1) % MAX_FURTHER_LOOP_COUNT;
    return further
        .submit(
            () ->
                further.getService(
                    Producers.class,
                    () -> further.createProducers(replayMemory, bufferMemory, callbacks)))
        .thenComposeAsync(producers -> producers.open(options, start), further.getLoop())
        .whenCompleteAsync((producer, failure) -> {}, callbacks);
  }
}
