package io.sealflow.controller.seal;

import io.sealflow.controller.agent.Throttle;
import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.leader.LeaderContext.IncomingCall;
import io.sealflow.controller.leader.LogCloser;
import io.sealflow.controller.leader.ProducerAdmission;
import io.sealflow.controller.leader.TopologyLookup;
import io.sealflow.controller.store.Transaction;
import io.sealflow.protocol.call.Done;
import io.sealflow.protocol.control.AdminRequests.SetMembership;
import io.sealflow.protocol.control.ControlException;
import io.sealflow.protocol.control.ControlException.Code;
import io.sealflow.protocol.control.MembershipRequests.EndSession;
import io.sealflow.protocol.control.MembershipRequests.Membership;
import io.sealflow.protocol.control.MembershipRequests.WithdrawJoin;
import io.sealflow.protocol.control.ProducerRequests.RemoveObsoleteProducers;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.LogRequests.JoinSource;
import io.sealflow.protocol.log.SessionToken;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.JoinerDelay;
import io.sealflow.protocol.metadata.LogAccess;
import io.sealflow.protocol.metadata.PendingResend;
import io.sealflow.protocol.metadata.ProducerInputs;
import io.sealflow.protocol.metadata.ProducerInputs.ExternalInput;
import io.sealflow.protocol.metadata.ProducerOpening;
import io.sealflow.protocol.metadata.ProducerRecord;
import io.sealflow.protocol.metadata.ProducerRecord.State;
import io.sealflow.protocol.metadata.ProducerSet;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.Source;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Changes the producer sets, all pending changes in one transaction. A producer joins with at least
 * the closed region as its floor, and is removed only at the recorded end of its closed log.
 */
public final class ProducerMembership implements ProducerAdmission {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProducerMembership.class);
  private static final int MAX_MEMBER_COUNT = 65_536;

  private static final long MIN_INTERVAL_NANOS = Duration.ofMillis(20).toNanos();
  private static final long MAX_INTERVAL_NANOS = Duration.ofMillis(200).toNanos();

  /** A transaction reads all names, however few it changes. That takes a tenth of the leader. */
  private static final int INTERVAL_PER_COST = 10;

  private record Name(int source, String producer) {}

  private final LeaderContext context;
  private final ClusterMetadata metadata;
  private final SealProgress progress;
  // The requests for one producer take effect in the order of their arrival.
  private final Map<Name, Deque<MembershipRequest>> requests = new LinkedHashMap<>();
  private final Throttle throttle;
  private final LogCloser logCloser;
  private boolean isCommitting;
  private long costNanos;
  private int pendingDeclarationCount;
  private Predicate<Source> isAdmissionDelayed = _ -> false;
  private Runnable commitListener = () -> {};

  public ProducerMembership(
      LeaderContext context, SealProgress progress, LogCloser.Factory logCloserFactory) {
    this.context = context;
    this.progress = progress;
    metadata = context.getMetadata();
    throttle = new Throttle(context.getLoop(), this::getIntervalNanos, this::processRequests);
    context.setCallHandler(SetMembership.class, this::setMembership);
    context.setCallHandler(RemoveObsoleteProducers.class, this::removeObsoleteProducers);
    context.setCallHandler(WithdrawJoin.class, this::withdrawJoin);
    context.setCallHandler(EndSession.class, this::handleSessionEnd);
    context.addMetadataListener(
        change -> {
          if (!requests.isEmpty() && change.affects(RecordKey.Kind.WRITTEN_LOG)) {
            throttle.requestRun();
          }
          if (change.affects(RecordKey.Kind.DEPLOYMENT)) {
            progress.getSources().forEach(this::applyDeclarations);
          }
        });
    logCloser = logCloserFactory.start(context, this);
    progress.getSources().forEach(this::applyDeclarations);
  }

  /**
   * Adds the names that a replacement has declared, and then removes those that it has dropped.
   * Each record stores that this has happened, so later changes by an operator last.
   */
  private void applyDeclarations(SourceProgress source) {
    if (source.getSource().namedGroups().isEmpty()) {
      return;
    }
    ProducerGroups groups = source.getGroups();
    Set<String> names = new LinkedHashSet<>(groups.getDeclaredNames());
    source.getProducers().forEach(producer -> names.add(producer.record.name()));
    for (String producer : names) {
      ProducerEntry entry = source.findProducer(producer);
      Name name = new Name(source.getIndex(), producer);
      boolean isDeclared = groups.isDeclared(producer);
      if (entry == null
          || groups.wasDeclared(entry.record) != isDeclared
          || hasDeclarationRequest(name)) {
        pendingDeclarationCount += isDeclared ? 1 : 0;
        addRequest(
            name,
            MembershipRequest.createDeclaration(
                isDeclared,
                entry == null || entry.record.hasSessionTimeout(),
                _ -> pendingDeclarationCount -= isDeclared ? 1 : 0));
      }
    }
  }

  private boolean hasDeclarationRequest(Name name) {
    Deque<MembershipRequest> queue = requests.get(name);
    return queue != null && queue.stream().anyMatch(MembershipRequest::isDeclaration);
  }

  private boolean hasRemovalRequest(Name name) {
    Deque<MembershipRequest> queue = requests.get(name);
    return queue != null && queue.stream().anyMatch(request -> request.changesTo(State.REMOVED));
  }

  @Override
  public void admitProducer(JoinSource join, Consumer<ProducerRecord> onMember) {
    SourceProgress source = progress.findSource(join.source());
    ProducerEntry entry = source.findProducer(join.producer());
    State previousState =
        entry == null
            ? LogAllocation.getRetiredMembership(metadata, source.getIndex(), join.producer())
            : entry.record.state();
    if (join.isContinuation() && hasRemovalRequest(new Name(source.getIndex(), join.producer()))) {
      // The removal may end its token, and a refused request must add no member.
      throw new ControlException(
          Code.UNAVAILABLE, "producer '" + join.producer() + "' is being removed");
    }
    admitProducer(
        join.source(),
        join.producer(),
        join.hasSessionTimeout(),
        join.isProxied(),
        join.isContinuation() ? previousState : null,
        record -> {
          ProducerEntry member = source.requireProducer(record.name());
          if (!join.isContinuation()) {
            member.recordExplicitJoin();
          } else if (previousState != State.MEMBER) {
            member.recordImplicitJoin(previousState);
          }
          onMember.accept(record);
        });
  }

  private void admitProducer(
      String source,
      String producer,
      boolean hasSessionTimeout,
      boolean isProxied,
      @Nullable State stateBeforeJoin,
      Consumer<ProducerRecord> onMember) {
    SourceProgress sourceProgress = progress.findSource(source);
    String removal = LogAccess.describeRemoval(sourceProgress.getIndex(), metadata);
    if (removal != null) {
      throw new ControlException(Code.NOT_FOUND, removal);
    }
    if (isAdmissionDelayed.test(sourceProgress.getSource())) {
      throw new ControlException(
          Code.UNAVAILABLE,
          "source '"
              + source
              + "' admits producers once the pipeline has switched to the rules of this release");
    }
    Name name = new Name(sourceProgress.getIndex(), producer);
    ProducerEntry entry = sourceProgress.findProducer(producer);
    MembershipRequest request =
        MembershipRequest.createJoin(
            hasSessionTimeout,
            isProxied && !sourceProgress.getGroups().isDeclared(producer),
            stateBeforeJoin,
            record -> onMember.accept(Objects.requireNonNull(record)));
    if (entry == null) {
      validateNewProducer(sourceProgress, producer);
    } else {
      entry.sessionStartNanos = context.getLoop().getMonotonicNanos();
      cancelExpiry(name);
      if (isSatisfied(request, entry.record) && !requests.containsKey(name) && !isCommitting) {
        onMember.accept(entry.record);
        return;
      }
    }
    addRequest(name, request);
  }

  @Override
  public boolean isMember(String source, String producer) {
    ProducerEntry entry = progress.findSource(source).findProducer(producer);
    return entry != null && entry.record.isMember();
  }

  @Override
  public void requireMembership(String source, String producer) {
    SourceProgress sourceProgress = progress.findSource(source);
    ProducerEntry entry = sourceProgress.findProducer(producer);
    Deque<MembershipRequest> queue = requests.get(new Name(sourceProgress.getIndex(), producer));
    if (entry == null
        || !(entry.record.isMember() || isIdleName(entry.record))
        || (queue != null && queue.stream().anyMatch(each -> each.state() == State.REMOVED))) {
      throw new ControlException(
          Code.INVALID_REQUEST,
          "the name has been removed from the members of source '" + source + "'");
    }
  }

  /**
   * A name of a self-sealing source expires whenever it has no session, and loses nothing by it.
   */
  private boolean isIdleName(ProducerRecord record) {
    return record.state() == State.EXPIRED
        && progress.getSources().get(record.source()).getSource().isSelfSealing();
  }

  @Override
  public boolean hasContactSince(LogId log, long nanos) {
    return progress.hasContactSince(log, nanos);
  }

  @Override
  public void recordUnclosedBytes(LogId log, long byteCount) {
    progress.recordUnclosedBytes(log, byteCount);
  }

  @Override
  public boolean isRemovalPending(LogId log) {
    ProducerRecord producer = metadata.getProducer(log);
    Deque<MembershipRequest> queue =
        producer == null ? null : requests.get(new Name(producer.source(), producer.name()));
    return queue != null && queue.getFirst().state() != State.MEMBER;
  }

  /** Returns whether a step would conflict with a change, or omit a newly declared member. */
  boolean isBlockingSteps() {
    return isCommitting || pendingDeclarationCount > 0;
  }

  /** Selects the sources whose producers must repeat their request to join. */
  public void setAdmissionDelay(Predicate<Source> isDelayed) {
    isAdmissionDelayed = isDelayed;
  }

  /** Sets the listener that runs between two transactions. */
  void setCommitListener(Runnable listener) {
    commitListener = listener;
  }

  /** Fences and removes a member that has sealed everything. */
  void removeFinishedProducer(ProducerRecord producer) {
    Name name = new Name(producer.source(), producer.name());
    if (!requests.containsKey(name)) {
      addRequest(name, MembershipRequest.createRemoval(State.REMOVED, _ -> {}));
    }
  }

  /** Fences and removes a member whose session has timed out, unless a successor comes first. */
  void expireProducer(ProducerRecord producer) {
    Name name = new Name(producer.source(), producer.name());
    if (!requests.containsKey(name)) {
      addRequest(name, MembershipRequest.createRemoval(State.EXPIRED, _ -> {}));
    }
  }

  /** Expires a member whose log has never been opened, unless that happens first. */
  void expireUnopenedProducer(ProducerRecord producer) {
    Name name = new Name(producer.source(), producer.name());
    if (!requests.containsKey(name)) {
      long writerId = metadata.getWrittenLog(producer.getLog()).writerId();
      addRequest(name, MembershipRequest.createWithdrawal(State.EXPIRED, writerId, _ -> {}));
    }
  }

  private void handleSessionEnd(EndSession request, IncomingCall<Done> call) {
    ProducerAdmission.authorizeProducer(call.getPrincipal(), request.source(), request.producer());
    SourceProgress source = progress.findSource(request.source());
    if (!source.getSource().isSelfSealing()) {
      throw new ControlException(
          Code.INVALID_REQUEST, "source '" + request.source() + "' does not seal itself");
    }
    addRequest(
        new Name(source.getIndex(), source.requireProducer(request.producer()).record.name()),
        MembershipRequest.createWithdrawal(
            State.EXPIRED, request.sessionId(), _ -> call.reply(new Done())));
  }

  /** Withdraws an expiry that still waits for the log to be closed. */
  void cancelExpiry(ProducerRecord producer) {
    cancelExpiry(new Name(producer.source(), producer.name()));
  }

  private void cancelExpiry(Name name) {
    Deque<MembershipRequest> queue = requests.get(name);
    if (queue != null
        && queue.removeIf(request -> request.changesTo(State.EXPIRED))
        && queue.isEmpty()) {
      requests.remove(name);
    }
  }

  private void validateNewProducer(SourceProgress source, String producer) {
    TopologyLookup.validateName("producer", producer);
    if (source.getMemberCount() + requests.size() >= MAX_MEMBER_COUNT) {
      throw new ControlException(
          Code.INVALID_REQUEST,
          "source '%s' has reached the limit of %d members; remove one first"
              .formatted(source.getSource().name(), MAX_MEMBER_COUNT));
    }
  }

  private void setMembership(SetMembership request, IncomingCall<Done> call) {
    SourceProgress source = progress.findSource(request.source());
    ProducerEntry entry = source.findProducer(request.producer());
    if (entry != null && entry.record.isMember() != request.member()) {
      call.requireUnchangedSinceEarlierAttempt(entry.record.getKey());
    }
    if (request.member()) {
      boolean hasSessionTimeout = entry == null || entry.record.hasSessionTimeout();
      boolean isProxied = entry != null && entry.record.isProxied();
      admitProducer(
          request.source(),
          request.producer(),
          hasSessionTimeout,
          isProxied,
          null,
          record -> {
            source.requireProducer(record.name()).recordExplicitJoin();
            call.reply(new Done());
          });
      return;
    }
    addRequest(
        new Name(source.getIndex(), source.requireProducer(request.producer()).record.name()),
        MembershipRequest.createRemoval(State.REMOVED, _ -> call.reply(new Done())));
  }

  private void withdrawJoin(WithdrawJoin request, IncomingCall<Membership> call) {
    ProducerAdmission.authorizeProducer(call.getPrincipal(), request.source(), request.producer());
    SourceProgress source = progress.findSource(request.source());
    ProducerEntry entry = source.requireProducer(request.producer());
    Name name = new Name(source.getIndex(), request.producer());
    if (request.isLate() && entry.getStateAfterWithdrawal() == State.EXPIRED) {
      entry.recordExplicitJoin();
      // Behind a pending removal, this request would add the member again.
      if (!requests.containsKey(name)) {
        addRequest(
            name,
            MembershipRequest.createJoin(
                entry.record.hasSessionTimeout(), entry.record.isProxied(), null, _ -> {}));
      }
    }
    State previousState = entry.getStateAfterWithdrawal();
    boolean hasEarlierEntries =
        metadata.getWrittenLog(entry.record.getLog()).baseOffset() > entry.record.endOffset();
    if (previousState == State.MEMBER || hasEarlierEntries) {
      call.reply(
          new Membership(entry.record.isMember() && !isRemovalPending(entry.record.getLog())));
      return;
    }
    addRequest(
        name,
        MembershipRequest.createWithdrawal(
            previousState,
            request.sessionId(),
            record -> call.reply(new Membership(record != null && record.isMember()))));
  }

  private void removeObsoleteProducers(RemoveObsoleteProducers request, IncomingCall<Done> call) {
    ProducerAdmission.authorizeProducer(call.getPrincipal(), request.source(), request.producer());
    SourceProgress source = progress.findSource(request.source());
    ExternalInput current = findExternalInput(source, request.producer());
    Set<Name> pendingNames = new LinkedHashSet<>();
    for (ProducerEntry member : source.getMembers()) {
      String name = member.record.name();
      if (current != null
          && current.replaces(findExternalInput(source, name))
          && call.getPrincipal().canProduce(request.source(), name)) {
        pendingNames.add(new Name(source.getIndex(), name));
      }
    }
    if (pendingNames.isEmpty()) {
      call.reply(new Done());
    }
    for (Name name : List.copyOf(pendingNames)) {
      addRequest(
          name,
          MembershipRequest.createRemoval(
              State.REMOVED,
              _ -> {
                if (pendingNames.remove(name) && pendingNames.isEmpty()) {
                  call.reply(new Done());
                }
              }));
    }
  }

  private @Nullable ExternalInput findExternalInput(SourceProgress source, String producer) {
    ProducerInputs inputs = ProducerInputs.getRecord(metadata, source.getIndex(), producer);
    return inputs.owner() == null ? null : inputs.externalInput();
  }

  private void addRequest(Name name, MembershipRequest request) {
    requests.computeIfAbsent(name, _ -> new ArrayDeque<>()).add(request);
    throttle.requestRun();
  }

  private long getIntervalNanos() {
    return Math.clamp(INTERVAL_PER_COST * costNanos, MIN_INTERVAL_NANOS, MAX_INTERVAL_NANOS);
  }

  private void completeAllRequests() {
    List.copyOf(requests.keySet()).forEach(this::completeRequests);
  }

  private void processRequests() {
    if (isCommitting) {
      return;
    }
    completeAllRequests();
    long startNanos = context.getLoop().getMonotonicNanos();
    Transaction transaction = context.getStore().beginTransaction();
    List<LogId> openLogs = new ArrayList<>();
    for (SourceProgress source : progress.getSources()) {
      addChanges(source, transaction, openLogs);
    }
    costNanos = context.getLoop().getMonotonicNanos() - startNanos;
    if (!transaction.isEmpty()) {
      isCommitting = true;
      context
          .getStore()
          .commit(
              transaction.requireLastStep(),
              isApplied -> {
                isCommitting = false;
                if (!isApplied) {
                  // The retry precedes the next step, which would conflict with it again.
                  processRequests();
                }
                commitListener.run();
                if (!isCommitting) {
                  completeAllRequests();
                }
                if (!requests.isEmpty()) {
                  throttle.requestRun();
                }
              });
    }
    openLogs.forEach(logCloser::closeLog);
  }

  private void completeRequests(Name name) {
    ProducerEntry entry = progress.getSources().get(name.source()).findProducer(name.producer());
    Deque<MembershipRequest> queue = requests.get(name);
    ProducerRecord record = entry == null ? null : entry.record;
    while (queue != null && isSatisfied(queue.getFirst(), record)) {
      MembershipRequest request = queue.removeFirst();
      if (queue.isEmpty()) {
        requests.remove(name);
      }
      request.onCommitted().accept(record);
      queue = requests.get(name);
    }
  }

  private boolean isSatisfied(MembershipRequest request, @Nullable ProducerRecord record) {
    return record == null
        ? request.state() != State.MEMBER
        : request.isSatisfiedBy(
            record,
            progress.getSources().get(record.source()).getGroups(),
            metadata.getWrittenLog(record.getLog()));
  }

  /** A floor would refuse the lost events of a joiner, although their windows are still open. */
  private boolean awaitsResends(int source) {
    return JoinerDelay.isDelayed(metadata, source)
        || !metadata
            .getRecords(RecordKey.Kind.PENDING_RESEND, source, PendingResend.class)
            .isEmpty();
  }

  private void addChanges(SourceProgress source, Transaction transaction, List<LogId> openLogs) {
    ProducerSet set = metadata.getProducerSet(source.getIndex());
    LogAllocation allocation =
        new LogAllocation(
            context,
            source,
            transaction,
            producer -> requests.containsKey(new Name(source.getIndex(), producer)));
    long version = set.membershipVersion();
    SealMap closed = metadata.getClosure(source.getIndex()).getCopiedRegion();
    long floorTime =
        requests.isEmpty() || awaitsResends(source.getIndex())
            ? SealMap.OPEN
            : source.findFloorTime(context.getClock().getClosableMillis());
    MembershipHistory history = new MembershipHistory(context, source.getIndex(), transaction);
    long maxVersion = version + history.getMaxBatchSize();
    for (Map.Entry<Name, Deque<MembershipRequest>> pending : requests.entrySet()) {
      Name name = pending.getKey();
      if (name.source() != source.getIndex() || version == maxVersion) {
        continue;
      }
      ProducerEntry entry = source.findProducer(name.producer());
      ProducerRecord previous =
          entry == null ? allocation.allocateLog(name.producer()) : entry.record;
      MembershipRequest request = pending.getValue().getFirst();
      WrittenLog log = metadata.getWrittenLog(previous.getLog());
      ProducerRecord changed = request.applyTo(previous, closed, log);
      if (changed.isMember() && !previous.isMember() && source.getGroups().canExpire(changed)) {
        changed = changed.withFloor(closed.union(SealMap.ofAllKeys(floorTime)));
      }
      if (!changed.isMember()) {
        if (log.status() != WrittenLog.Status.CLOSED) {
          openLogs.add(log.id());
          continue;
        }
        transaction.require(RecordKey.ofWrittenLog(log.id()));
        if (!isIdleName(changed)) {
          releaseName(name, transaction);
        }
        if (request.changesTo(State.REMOVED)) {
          endSessionToken(name, transaction);
        }
      }
      LOGGER.info(
          "Producer {} of {} becomes {}",
          changed.name(),
          source.getSource().name(),
          changed.state());
      transaction.put(changed);
      history.addChange(changed, previous.isMember(), ++version);
    }
    if (version != set.membershipVersion()) {
      allocation.evictOldestNames();
      history.dropExcessKeys(version);
      transaction.put(new ProducerSet(source.getIndex(), version, allocation.getLogCount()));
    }
  }

  /** The epoch stays, because an opening in progress has been issued the next one. */
  private void endSessionToken(Name name, Transaction transaction) {
    SessionToken token = ProducerOpening.getToken(metadata, name.source(), name.producer());
    if (token.epoch() > 0) {
      long nonce = context.getLoop().getRandom().nextLong();
      transaction.put(
          new ProducerOpening(
              name.source(),
              name.producer(),
              new SessionToken(token.epoch(), nonce, token.sourceVersion())));
    }
  }

  private void releaseName(Name name, Transaction transaction) {
    ProducerInputs inputs = ProducerInputs.getRecord(metadata, name.source(), name.producer());
    transaction.require(inputs.getKey());
    if (inputs.owner() != null) {
      // The input remains, so that a restarted import detects that its topic was recreated.
      transaction.put(inputs.withOwner(null, inputs.externalInput()));
    }
  }

  /** Returns the coordinator of written logs that this object has started. */
  public LogCloser getLogCloser() {
    return logCloser;
  }
}
