package io.sealflow.controller.shard;

import io.sealflow.controller.leader.CallTransactions;
import io.sealflow.controller.leader.HeapLimits;
import io.sealflow.controller.leader.HistoryChecks;
import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.leader.TopologyLookup;
import io.sealflow.controller.store.MetadataStore;
import io.sealflow.controller.store.Transaction;
import io.sealflow.protocol.call.Done;
import io.sealflow.protocol.control.ControlException;
import io.sealflow.protocol.control.ControlException.Code;
import io.sealflow.protocol.control.PendingCommits;
import io.sealflow.protocol.control.SubscriptionRequests.CommitSubscription;
import io.sealflow.protocol.control.SubscriptionRequests.DeleteSubscription;
import io.sealflow.protocol.control.SubscriptionRequests.GetLastDeletion;
import io.sealflow.protocol.control.SubscriptionRequests.GetSubscription;
import io.sealflow.protocol.control.SubscriptionRequests.LastDeletion;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.metadata.ArchiveRestore;
import io.sealflow.protocol.metadata.ClusterIdentity;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.HistoryPosition;
import io.sealflow.protocol.metadata.LegacyCursorAcceptance;
import io.sealflow.protocol.metadata.PipelineVersion;
import io.sealflow.protocol.metadata.PipelineVersions;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.metadata.SinkSubscription;
import io.sealflow.protocol.wire.Principal;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Stores the cursors of named consumers. */
public final class SubscriptionService {
  private static final int MAX_SUBSCRIPTIONS_PER_SINK = 1024;
  private static final int MAX_CONSUMER_STATE_BYTES = 256 << 10;

  /** The feature level from which every leader finds a subscription by its qualified name. */
  private static final int QUALIFIED_NAME_LEVEL = 5;

  /** The feature level of {@link SinkSubscription#firstUnreadOutput}. */
  private static final int OMITTED_VERSIONS_LEVEL = 5;

  private final ClusterMetadata metadata;
  private final RandomGenerator random;
  private final PendingCommits pendingCommits = new PendingCommits();
  private final DeletionTimes deletions;

  public SubscriptionService(LeaderContext context) {
    metadata = context.getMetadata();
    random = context.getLoop().getRandom();
    deletions = new DeletionTimes(context.getLoop().getMonotonicNanos());
    MetadataStore store = context.getStore();
    context.setCallHandler(
        GetSubscription.class,
        (request, call) ->
            pendingCommits.runAfterCommits(
                request.name(),
                () ->
                    CallTransactions.commitAndReply(
                        store,
                        call,
                        transaction ->
                            getSubscription(
                                    request, getActor(call, request.delegator()), transaction)
                                .withName(request.name()))));
    context.setCallHandler(
        CommitSubscription.class, (request, call) -> handleCommit(context, request, call));
    context.setCallHandler(
        DeleteSubscription.class, (request, call) -> handleDeletion(context, request, call));
    context.setCallHandler(
        GetLastDeletion.class,
        (request, call) -> {
          long nanos = deletions.getDeletionNanos(getKey(request.sink(), request.name()));
          call.reply(new LastDeletion(nanos, context.getLoop().getMonotonicNanos() - nanos));
        });
  }

  /** Returns the logs of a sink in all pipeline versions. A replacement only appends to them. */
  static List<LogId> getSinkLogs(ClusterMetadata metadata, int sink) {
    String name = TopologyLookup.requireDeployment(metadata).topology().sinks().get(sink).name();
    return metadata.getVersions().getSinkLogs(name);
  }

  private @Nullable SinkSubscription findSubscription(int sink, String name) {
    return metadata.getRecord(RecordKey.ofSubscription(sink, name), SinkSubscription.class);
  }

  /**
   * Returns the name under which the subscription that {@code actor} calls {@code name} is stored.
   * A credential that is limited to sinks creates its subscriptions as {@code NAME@CREDENTIAL}, so
   * that it cannot take a name from another reader. Replies keep the name of the request.
   */
  private String resolveName(int sink, String name, Principal actor) {
    String qualifiedName = qualifyName(name, actor);
    SinkSubscription qualified = findSubscription(sink, qualifiedName);
    boolean isQualified =
        qualified != null
            ? qualified.isOwnedBy(actor) && !actor.hasRole(Principal.Role.ADMIN)
            : actor.isLimitedToSinks()
                && findSubscription(sink, name) == null
                && ClusterIdentity.getFeatureLevel(metadata) >= QUALIFIED_NAME_LEVEL;
    return isQualified ? qualifiedName : name;
  }

  private static String qualifyName(String name, Principal owner) {
    return name + "@" + owner.name();
  }

  private static Principal getActor(
      LeaderContext.IncomingCall<?> call, @Nullable Principal delegator) {
    Principal caller = call.getPrincipal();
    return delegator != null && caller.hasRole(Principal.Role.ADMIN) ? delegator : caller;
  }

  private static void authorizeSink(Principal actor, String sink) {
    if (!actor.canReadSink(sink)) {
      throw new ControlException(
          Code.PERMISSION_DENIED, actor + " may not read the sink '" + sink + "'");
    }
  }

  private static void authorizeOwner(Principal actor, @Nullable SinkSubscription subscription) {
    if (subscription != null && !subscription.canBeManagedBy(actor)) {
      throw new ControlException(
          Code.PERMISSION_DENIED,
          "the subscription '%s' does not belong to %s; choose another subscription name"
              .formatted(subscription.name(), actor));
    }
  }

  private static ControlException createNotFound(String name) {
    return new ControlException(Code.NOT_FOUND, "the sink has no subscription '" + name + "'");
  }

  private SinkSubscription getSubscription(
      GetSubscription request, Principal actor, Transaction transaction) {
    authorizeSink(actor, request.sink());
    int sink = TopologyLookup.findSink(metadata, request.sink());
    String storedName = resolveName(sink, request.name(), actor);
    SinkSubscription stored = findSubscription(sink, storedName);
    if (stored != null) {
      authorizeOwner(actor, stored);
      transaction.require(stored.getKey());
      return stored;
    }
    if (!request.create()) {
      throw createNotFound(request.name());
    }
    TopologyLookup.validateName("subscription", request.name());
    checkDeletionToken(request.sink(), request.name(), request.expectedToken());
    if (metadata.getRecords(RecordKey.Kind.SUBSCRIPTION, sink, SinkSubscription.class).size()
        >= MAX_SUBSCRIPTIONS_PER_SINK) {
      throw new ControlException(
          Code.INVALID_REQUEST,
          "sink '%s' has reached the limit of %d subscriptions"
              .formatted(request.sink(), MAX_SUBSCRIPTIONS_PER_SINK));
    }
    List<LogId> logs = getSinkLogs(metadata, sink);
    // Rewriting the offsets makes a concurrent truncation, which ignores this subscription, fail.
    logs.stream()
        .map(LogId::group)
        .distinct()
        .map(metadata::getTruncation)
        .forEach(transaction::put);
    List<LogPosition> positions = getStartPositions(request.sink());
    SinkSubscription created =
        new SinkSubscription(sink, storedName, 0, positions, new byte[0], random.nextLong())
            .withOwner(actor);
    HeapLimits.validateSubscription(metadata, created, null);
    transaction.require(RecordKey.ofSubscription(sink, request.name())).put(created);
    return created;
  }

  /** A new reader starts in the last version that has deleted an entry, or else in the first. */
  private List<LogPosition> getStartPositions(String sink) {
    PipelineVersions versions = metadata.getVersions();
    List<LogPosition> start = List.of();
    for (PipelineVersion version : versions.versions()) {
      List<LogPosition> positions =
          versions.getSinkLogs(version, sink).stream()
              .map(log -> new LogPosition(log, metadata.getTruncationOffset(log)))
              .toList();
      if (start.isEmpty() || positions.stream().anyMatch(position -> position.offset() > 0)) {
        start = positions;
      }
    }
    return start;
  }

  /** Returns the first output of the first version whose end {@code getOffset} has not reached. */
  private int findFirstUnreadOutput(Set<LogId> sinkLogs, ToLongFunction<LogId> getOffset) {
    int output = 0;
    for (PipelineVersion version : metadata.getVersions().versions()) {
      if (version.isActive()
          || version.outputEnds().stream()
              .anyMatch(
                  end ->
                      sinkLogs.contains(end.log())
                          && getOffset.applyAsLong(end.log()) < end.offset())) {
        break;
      }
      output = version.outputs().end();
    }
    return output;
  }

  /** Offsets of an abandoned history would let the sink delete records that nobody has read. */
  private void handleCommit(
      LeaderContext context,
      CommitSubscription request,
      LeaderContext.IncomingCall<SinkSubscription> call) {
    HistoryChecks.checkCursor(
        context,
        request.history(),
        isContained -> {
          if (isContained && hasSurvivedRestores(request)) {
            CallTransactions.commitAndReply(
                context.getStore(),
                call,
                transaction ->
                    commitCursor(request, getActor(call, request.delegator()), transaction)
                        .withName(request.subscription().name()),
                pendingCommits.beginCommit(request.subscription().name()));
          } else {
            call.fail(
                Code.INVALID_REQUEST,
                request.history().equals(HistoryPosition.UNKNOWN)
                    ? "the cursor " + LegacyCursorAcceptance.REFUSAL
                    : "the cursor belongs to a history that the cluster lacks, as after a restore; open the consumer again");
          }
        });
  }

  /** Logs advance without a new metadata version, so a contained version proves no offset. */
  private boolean hasSurvivedRestores(CommitSubscription request) {
    return ArchiveRestore.listSince(metadata, request.history()).stream()
        .allMatch(restore -> restore.containsPositions(request.subscription().positions()));
  }

  private SinkSubscription commitCursor(
      CommitSubscription request, Principal actor, Transaction transaction) {
    SinkSubscription subscription = request.subscription().withFirstUnreadOutput(0);
    SinkSubscription stored =
        findSubscription(
            subscription.sink(), resolveName(subscription.sink(), subscription.name(), actor));
    if (stored == null) {
      throw createNotFound(subscription.name());
    }
    authorizeSink(
        actor,
        TopologyLookup.requireDeployment(metadata).topology().sinks().get(stored.sink()).name());
    authorizeOwner(actor, stored);
    boolean isSuccessor =
        stored.committerId() == subscription.committerId()
            ? subscription.revision() > stored.revision()
            : stored.getCommitId().equals(request.predecessor());
    if (!isSuccessor) {
      transaction.require(stored.getKey());
      return stored;
    }
    if (subscription.consumerState().length > MAX_CONSUMER_STATE_BYTES) {
      throw new ControlException(
          Code.INVALID_REQUEST,
          "consumerState has more than " + MAX_CONSUMER_STATE_BYTES + " bytes");
    }
    SinkSubscription compacted = compactPositions(subscription, stored);
    HeapLimits.validateSubscription(metadata, compacted, stored);
    Principal owner = stored.owner();
    SinkSubscription committed =
        compacted
            .withName(stored.name())
            .withOwner(owner != null && actor.hasRole(Principal.Role.ADMIN) ? owner : actor);
    transaction.put(committed);
    return committed;
  }

  /** Returns the record to store for {@code subscription}; throws if it precedes {@code stored}. */
  private SinkSubscription compactPositions(
      SinkSubscription subscription, SinkSubscription stored) {
    Set<LogId> sinkLogs = new HashSet<>(getSinkLogs(metadata, subscription.sink()));
    Set<LogId> remainingLogs = new HashSet<>(sinkLogs);
    ToLongFunction<LogId> getStoredOffset = stored.createOffsetLookup();
    for (LogPosition position : subscription.positions()) {
      if (!remainingLogs.remove(position.log())) {
        throw new ControlException(
            Code.INVALID_REQUEST,
            "log " + position.log() + " is repeated or is not a log of the sink");
      }
      if (position.log().group().index() >= stored.firstUnreadOutput()
          && position.offset() < getStoredOffset.applyAsLong(position.log())) {
        throw new ControlException(
            Code.CONFLICT,
            "the cursor of subscription '%s' would move back to offset %d in log %s"
                .formatted(subscription.name(), position.offset(), position.log()));
      }
    }
    int firstUnreadOutput = findFirstUnreadOutput(sinkLogs, subscription.createOffsetLookup());
    // A cursor of an earlier pipeline version omits the logs of the later ones.
    if (firstUnreadOutput < stored.firstUnreadOutput()
        || stored.positions().stream()
            .anyMatch(start -> start.offset() > 0 && remainingLogs.contains(start.log()))) {
      throw new ControlException(
          Code.CONFLICT,
          "the cursor of subscription '%s' would move back to an earlier pipeline version"
              .formatted(subscription.name()));
    }
    return ClusterIdentity.getFeatureLevel(metadata) >= OMITTED_VERSIONS_LEVEL
        ? subscription.withFirstUnreadOutput(firstUnreadOutput)
        : subscription;
  }

  private RecordKey getKey(String sink, String name) {
    return RecordKey.ofSubscription(TopologyLookup.findSink(metadata, sink), name);
  }

  private void checkDeletionToken(String sink, String name, @Nullable Long expectedToken) {
    if (expectedToken != null && expectedToken != deletions.getDeletionNanos(getKey(sink, name))) {
      throw new ControlException(
          Code.UNAVAILABLE,
          "subscription '%s' may have been deleted since the request was sent; repeat the request"
              .formatted(name));
    }
  }

  private void handleDeletion(
      LeaderContext context, DeleteSubscription request, LeaderContext.IncomingCall<Done> call) {
    Principal actor = getActor(call, request.delegator());
    authorizeSink(actor, request.sink());
    int sink = TopologyLookup.findSink(metadata, request.sink());
    RecordKey key = RecordKey.ofSubscription(sink, resolveName(sink, request.name(), actor));
    authorizeOwner(actor, metadata.getRecord(key, SinkSubscription.class));
    checkDeletionToken(request.sink(), request.name(), request.expectedToken());
    deletions.recordDeletion(
        getKey(request.sink(), request.name()), context.getLoop().getMonotonicNanos());
    CallTransactions.commitAndReply(
        context.getStore(),
        call,
        transaction -> {
          call.requireUnchangedSinceEarlierAttempt(key);
          // A retry of the transaction may meet the subscription of another owner.
          authorizeOwner(actor, metadata.getRecord(key, SinkSubscription.class));
          if (actor.hasRole(Principal.Role.ADMIN)
              && findSubscription(sink, request.name()) == null) {
            rejectUnqualifiedName(sink, request.name());
          }
          transaction.require(key).delete(key);
          return new Done();
        });
  }

  /** Throws NOT_FOUND if credentials have their own subscriptions called {@code name}. */
  private void rejectUnqualifiedName(int sink, String name) {
    List<String> qualifiedNames =
        metadata.getRecords(RecordKey.Kind.SUBSCRIPTION, sink, SinkSubscription.class).stream()
            .filter(it -> it.owner() != null && it.name().equals(qualifyName(name, it.owner())))
            .map(SinkSubscription::name)
            .toList();
    if (!qualifiedNames.isEmpty()) {
      throw new ControlException(
          Code.NOT_FOUND,
          "the sink has no subscription '%s'. To delete that of a --sink credential, use its full name: %s"
              .formatted(name, String.join(", ", qualifiedNames)));
    }
  }
}
