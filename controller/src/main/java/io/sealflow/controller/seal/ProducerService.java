package io.sealflow.controller.seal;

import io.sealflow.controller.leader.CallTransactions;
import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.leader.ProducerAdmission;
import io.sealflow.controller.store.Transaction;
import io.sealflow.protocol.call.Done;
import io.sealflow.protocol.control.ControlException;
import io.sealflow.protocol.control.ControlException.Code;
import io.sealflow.protocol.control.ProducerRequests;
import io.sealflow.protocol.control.ProducerRequests.DescribeProducer;
import io.sealflow.protocol.control.ProducerRequests.GetProducerPosition;
import io.sealflow.protocol.control.ProducerRequests.InputHistory;
import io.sealflow.protocol.control.ProducerRequests.ProducerDescription;
import io.sealflow.protocol.control.ProducerRequests.ProducerPosition;
import io.sealflow.protocol.control.ProducerRequests.ReserveProducer;
import io.sealflow.protocol.control.ProducerRequests.StoreInputs;
import io.sealflow.protocol.log.LogMessages.ReplicaPosition;
import io.sealflow.protocol.log.ProducerState;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.ProducerInputs;
import io.sealflow.protocol.metadata.ProducerInputs.ExternalInput;
import io.sealflow.protocol.metadata.ProducerOpening;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.wire.RecordCodec;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;

/** Answers the {@link ProducerRequests}. */
public final class ProducerService {
  /** The inputs share a metadata change with the record of their log. */
  private static final int MAX_HISTORY_BYTES = 4 << 20;

  private static final int MAX_OWNER_LENGTH = 512;

  private final ClusterMetadata metadata;
  private final SealProgress progress;

  public ProducerService(LeaderContext context, SealProgress progress) {
    this.progress = progress;
    metadata = context.getMetadata();
    PositionReader positionReader = new PositionReader(context);
    context.setCallHandler(
        GetProducerPosition.class,
        (request, call) -> {
          ProducerAdmission.authorizeProducer(
              call.getPrincipal(), request.source(), request.producer());
          Consumer<Collection<ReplicaPosition>> reply =
              replicas ->
                  CallTransactions.commitAndReply(
                      context.getStore(), call, _ -> getPosition(request, replicas));
          ProducerEntry entry =
              progress.findSource(request.source()).findProducer(request.producer());
          if (entry == null) {
            reply.accept(List.of());
          } else {
            positionReader.readPositions(
                entry.record.getLog(),
                reply,
                () ->
                    call.fail(
                        Code.UNAVAILABLE, "the ingest replicas of the producer do not answer"));
          }
        });
    context.setCallHandler(
        DescribeProducer.class,
        (request, call) -> {
          ProducerAdmission.authorizeProducer(
              call.getPrincipal(), request.source(), request.producer());
          CallTransactions.commitAndReply(
              context.getStore(), call, transaction -> describeProducer(request, transaction));
        });
    context.setCallHandler(
        StoreInputs.class,
        (request, call) -> {
          ProducerAdmission.authorizeProducer(
              call.getPrincipal(), request.source(), request.producer());
          CallTransactions.commitAndReply(
              context.getStore(), call, transaction -> storeInputs(request, transaction));
        });
    context.setCallHandler(
        ReserveProducer.class,
        (request, call) -> {
          ProducerAdmission.authorizeProducer(
              call.getPrincipal(), request.source(), request.producer());
          CallTransactions.commitAndReply(
              context.getStore(), call, transaction -> reserveProducer(request, transaction));
        });
  }

  private Done reserveProducer(ReserveProducer request, Transaction transaction) {
    SourceProgress source = progress.findSource(request.source());
    ProducerEntry entry = source.requireProducer(request.producer());
    if (request.owner().length() > MAX_OWNER_LENGTH) {
      throw new ControlException(
          Code.INVALID_REQUEST, "owner has more than " + MAX_OWNER_LENGTH + " characters");
    }
    ExternalInput input = request.input();
    if (input != null && input.name().length() + input.id().length() > MAX_OWNER_LENGTH) {
      throw new ControlException(
          Code.INVALID_REQUEST, "input has more than " + MAX_OWNER_LENGTH + " characters");
    }
    WrittenLog log = metadata.getWrittenLog(entry.record.getLog());
    if (!entry.record.isMember() || log.writerId() != request.sessionId()) {
      throw new ControlException(
          Code.CONFLICT, "the session of producer '" + request.producer() + "' has been fenced");
    }
    transaction
        .require(RecordKey.ofWrittenLog(log.id()))
        .require(entry.record.getKey())
        .put(
            ProducerInputs.getRecord(metadata, source.getIndex(), request.producer())
                .withOwner(request.owner(), input));
    return new Done();
  }

  private ProducerPosition getPosition(
      GetProducerPosition request, Collection<ReplicaPosition> replicas) {
    SourceProgress source = progress.findSource(request.source());
    ProducerEntry entry = source.findProducer(request.producer());
    ProducerState state = getRecordedState(source, request.producer());
    SealMap floor = entry == null ? SealMap.EMPTY : entry.record.floor();
    long sealedBefore =
        state
            .marks()
            .union(floor)
            .union(metadata.getClosure(source.getIndex()).region())
            .getMinTime();
    return new ProducerPosition(
        entry != null && entry.record.isMember(),
        ProducerOpening.getToken(metadata, source.getIndex(), request.producer()).epoch(),
        replicas.stream()
            .mapToLong(ReplicaPosition::lastSequence)
            .reduce(state.lastSequence(), Math::max),
        replicas.stream().mapToLong(ReplicaPosition::sealedBefore).reduce(sealedBefore, Math::max));
  }

  /** Returns the state of {@code producer} without the entries of an open segment. */
  private ProducerState getRecordedState(SourceProgress source, String producer) {
    ProducerEntry entry = source.findProducer(producer);
    return entry == null
        ? LogAllocation.getRetiredState(metadata, source.getIndex(), producer)
        : metadata.getWrittenLog(entry.record.getLog()).baseState();
  }

  private ProducerDescription describeProducer(DescribeProducer request, Transaction transaction) {
    SourceProgress source = progress.findSource(request.source());
    ProducerEntry entry = source.findProducer(request.producer());
    ProducerState state = getRecordedState(source, request.producer());
    ProducerInputs stored =
        ProducerInputs.getRecord(metadata, source.getIndex(), request.producer());
    transaction.require(stored.getKey()).require(RecordKey.ofProducerSet(source.getIndex()));
    return new ProducerDescription(
        entry != null && entry.record.isMember(),
        entry == null || entry.record.hasSessionTimeout(),
        state.lastSequence(),
        state.marks().union(metadata.getClosure(source.getIndex()).region()).getMinTime(),
        new InputHistory(
            stored.revision(),
            stored.inputs(),
            stored.writerId() != 0 && stored.lastSequence() == state.lastSequence(),
            stored.knownFiles()),
        stored.externalInput(),
        source.getSource().isSelfSealing());
  }

  private Done storeInputs(StoreInputs request, Transaction transaction) {
    SourceProgress source = progress.findSource(request.source());
    ProducerEntry entry = source.requireProducer(request.producer());
    InputHistory history = request.history();
    if (history.inputs().size() > ProducerInputs.MAX_INPUT_COUNT) {
      throw new ControlException(
          Code.INVALID_REQUEST,
          "history has more than " + ProducerInputs.MAX_INPUT_COUNT + " inputs");
    }
    if (RecordCodec.of(InputHistory.class).encode(history).length > MAX_HISTORY_BYTES) {
      throw new ControlException(
          Code.INVALID_REQUEST, "history has more than " + MAX_HISTORY_BYTES + " bytes");
    }
    ProducerInputs stored =
        ProducerInputs.getRecord(metadata, source.getIndex(), request.producer());
    WrittenLog log = metadata.getWrittenLog(entry.record.getLog());
    if (history.revision() > stored.revision() && log.writerId() == request.sessionId()) {
      transaction
          .require(RecordKey.ofWrittenLog(log.id()))
          .put(
              new ProducerInputs(
                  source.getIndex(),
                  request.producer(),
                  history.revision(),
                  history.isResumable() ? log.writerId() : 0,
                  log.baseState().lastSequence(),
                  history.inputs(),
                  stored.owner(),
                  stored.externalInput(),
                  history.knownFiles()));
    } else if (history.revision() != stored.revision()
        || !history.inputs().equals(stored.inputs())) {
      throw new ControlException(
          Code.CONFLICT, "another command is sending as producer '" + request.producer() + "'");
    }
    return new Done();
  }
}
