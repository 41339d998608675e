package io.sealflow.controller.seal;

import io.sealflow.controller.leader.CallTransactions;
import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.leader.ProducerAdmission;
import io.sealflow.controller.store.Transaction;
import io.sealflow.protocol.control.ControlException;
import io.sealflow.protocol.control.ControlException.Code;
import io.sealflow.protocol.control.Done;
import io.sealflow.protocol.control.ProducerRequests.DescribeProducer;
import io.sealflow.protocol.control.ProducerRequests.InputHistory;
import io.sealflow.protocol.control.ProducerRequests.ProducerDescription;
import io.sealflow.protocol.control.ProducerRequests.StoreInputs;
import io.sealflow.protocol.log.ProducerState;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.ProducerInputs;
import io.sealflow.protocol.metadata.RecordKey;
import java.util.List;

/** Answers {@link DescribeProducer} and {@link StoreInputs}. */
public final class ProducerService {
  private final ClusterMetadata metadata;
  private final SealProgress progress;

  public ProducerService(LeaderContext context, SealProgress progress) {
    this.progress = progress;
    metadata = context.getMetadata();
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
  }

  private ProducerDescription describeProducer(DescribeProducer request, Transaction transaction) {
    SourceProgress source = progress.findSource(request.source());
    ProducerEntry entry = source.findProducer(request.producer());
    WrittenLog log = entry == null ? null : metadata.getWrittenLog(entry.record.getLog());
    ProducerState state =
        log == null
            ? LogAllocation.getRetiredState(metadata, source.getIndex(), request.producer())
            : log.baseState();
    ProducerInputs stored = getInputs(source, request.producer());
    transaction.require(stored.getKey()).require(RecordKey.ofProducerSet(source.getIndex()));
    return new ProducerDescription(
        entry != null && entry.record.isMember(),
        state.lastSequence(),
        state.marks().union(metadata.getClosure(source.getIndex()).region()).getMinTime(),
        new InputHistory(
            stored.revision(),
            stored.inputs(),
            log != null && log.writerId() == stored.writerId()));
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
    ProducerInputs stored = getInputs(source, request.producer());
    if (history.revision() > stored.revision()) {
      long writerId =
          history.isResumable() ? metadata.getWrittenLog(entry.record.getLog()).writerId() : 0;
      transaction.put(
          new ProducerInputs(
              source.getIndex(),
              request.producer(),
              history.revision(),
              writerId,
              history.inputs()));
    } else if (history.revision() < stored.revision()
        || !history.inputs().equals(stored.inputs())) {
      throw new ControlException(
          Code.CONFLICT, "another command is sending as producer '" + request.producer() + "'");
    }
    return new Done();
  }

  private ProducerInputs getInputs(SourceProgress source, String producer) {
    ProducerInputs stored =
        metadata.getRecord(
            ProducerInputs.getKey(source.getIndex(), producer), ProducerInputs.class);
    return stored == null
        ? new ProducerInputs(source.getIndex(), producer, 0, 0, List.of())
        : stored;
  }
}
