package io.sealflow.controller.leader;

import io.sealflow.controller.consensus.Consensus;
import io.sealflow.controller.leader.LeaderContext.IncomingCall;
import io.sealflow.controller.store.MetadataStateMachine;
import io.sealflow.controller.store.MetadataStore;
import io.sealflow.controller.store.Transaction;
import io.sealflow.controller.store.TransactionBatcher;
import io.sealflow.protocol.call.ControlRequest;
import io.sealflow.protocol.control.CallMessages;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.env.Metrics;
import io.sealflow.protocol.env.Network;
import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.MetadataChange;
import io.sealflow.protocol.metadata.NodeRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link LeaderContext} of one term. */
public final class LeaderTerm implements LeaderContext, MetadataStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeaderTerm.class);
  // Callers retry at once after a failure.
  private static final Duration REFUSAL_DELAY = Duration.ofSeconds(1);

  private final LeaderNetwork network;
  private final TermEventLoop loop;
  private final Consensus consensus;
  private final ClusterMetadata metadata;
  private final NodeLoads loads;
  private final NodeOutages outages;
  private final ClusterClock clock;
  private final RegisteredDependencies dependencies = new RegisteredDependencies();
  private final CallDispatcher dispatcher;
  private final TransactionBatcher batcher;
  private final ProblemRegistry problems = new ProblemRegistry();
  private final Map<Long, Consumer<Boolean>> commitListeners = new HashMap<>();
  private final List<Consumer<MetadataChange>> metadataListeners = new ArrayList<>();
  private final List<Consumer<Metrics.Samples>> collectors = new ArrayList<>();

  public LeaderTerm(
      EventLoop loop, LeaderNetwork network, Consensus consensus, ClusterMetadata metadata) {
    this.consensus = consensus;
    this.metadata = metadata;
    this.network = network;
    this.loop = new TermEventLoop(loop);
    dispatcher = new CallDispatcher(loop.getRandom().nextLong() | 1, metadata, this.loop);
    batcher = new TransactionBatcher(this, this.loop);
    loads = new NodeLoads(loop);
    clock = new ClusterClock(loop, metadata);
    outages = new NodeOutages(loop, metadata.getNodes());
    addMetadataListener(change -> outages.updateNodes(change.getUpdated(NodeRecord.class)));
  }

  public void endTerm() {
    loop.endTerm();
    network.clearHandlers();
    metadataListeners.forEach(metadata::removeListener);
  }

  public void handleCall(Peer peer, CallMessages.Call call) {
    dispatcher.handleCall(peer, call);
  }

  public void handleOutcome(MetadataStateMachine.Outcome outcome) {
    Consumer<Boolean> listener = commitListeners.remove(outcome.commandId());
    if (listener != null) {
      listener.accept(outcome.applied());
    }
  }

  public void collectMetrics(Metrics.Samples samples) {
    collectors.forEach(collector -> collector.accept(samples));
  }

  @Override
  public EventLoop getLoop() {
    return loop;
  }

  @Override
  public Network getNetwork() {
    return network;
  }

  @Override
  public Metrics getMetrics() {
    return collectors::add;
  }

  @Override
  public MetadataStore getStore() {
    return this;
  }

  @Override
  public TransactionBatcher getBatcher() {
    return batcher;
  }

  @Override
  public NodeLoads getLoads() {
    return loads;
  }

  @Override
  public ClusterClock getClock() {
    return clock;
  }

  @Override
  public NodeOutages getOutages() {
    return outages;
  }

  @Override
  public RegisteredDependencies getDependencies() {
    return dependencies;
  }

  @Override
  public ProblemRegistry getProblems() {
    return problems;
  }

  @Override
  public ClusterMetadata getMetadata() {
    return metadata;
  }

  @Override
  public void addMetadataListener(Consumer<MetadataChange> listener) {
    metadataListeners.add(listener);
    metadata.addListener(listener);
  }

  @Override
  public <R, Q extends ControlRequest<R>> void setCallHandler(
      Class<Q> type, BiConsumer<Q, IncomingCall<R>> handler) {
    dispatcher.setHandler(type, handler);
  }

  @Override
  public void commit(Transaction transaction, Consumer<Boolean> listener) {
    commit(
        transaction,
        listener,
        reason -> {
          LOGGER.error("Refusing a transaction: {}", reason);
          loop.schedule(REFUSAL_DELAY, () -> listener.accept(false));
        });
  }

  @Override
  public void commit(
      Transaction transaction, Consumer<Boolean> listener, Consumer<String> onTooLarge) {
    long commandId = loop.getRandom().nextLong();
    byte[] command = MetadataStateMachine.encodeCommand(transaction, commandId);
    if (command.length > Consensus.MAX_COMMAND_BYTES) {
      String reason =
          "the metadata change has %d bytes, but the limit is %d"
              .formatted(command.length, Consensus.MAX_COMMAND_BYTES);
      loop.execute(() -> onTooLarge.accept(reason));
    } else if (!loop.isEnded()) {
      commitListeners.put(commandId, listener);
      consensus.propose(command);
    }
  }
}
