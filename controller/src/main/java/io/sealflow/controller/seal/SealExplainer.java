package io.sealflow.controller.seal;

import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.protocol.control.AdminRequests.ExplainSeal;
import io.sealflow.protocol.control.SealExplanation;
import io.sealflow.protocol.control.SealExplanation.Agreement;
import io.sealflow.protocol.control.SealExplanation.ProducerStatus;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.JoinerDelay;
import io.sealflow.protocol.metadata.MembershipChange;
import io.sealflow.protocol.seal.SealKey;
import io.sealflow.protocol.seal.SealMap;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Answers {@link ExplainSeal}. */
public final class SealExplainer {
  private final LeaderContext context;
  private final SealProgress progress;

  public SealExplainer(LeaderContext context, SealProgress progress) {
    this.context = context;
    this.progress = progress;
    context.setCallHandler(ExplainSeal.class, (request, call) -> call.reply(explainSeal(request)));
  }

  private SealExplanation explainSeal(ExplainSeal request) {
    SourceProgress source = progress.findSource(request.source());
    ClusterMetadata metadata = context.getMetadata();
    long closedBefore = getTime(metadata.getClosure(source.getIndex()).region(), request);
    boolean isClosed = closedBefore >= request.before();
    return new SealExplanation(
        isClosed,
        closedBefore,
        metadata.getProducerSet(source.getIndex()).membershipVersion(),
        source.getProducers().stream()
            .map(producer -> createStatus(source, producer, request, closedBefore))
            .toList(),
        isClosed ? findAgreement(source, request) : null,
        source.getSource().isSelfSealing(),
        JoinerDelay.isDelayed(metadata, source.getIndex()));
  }

  private static long getTime(SealMap region, ExplainSeal request) {
    SealKey key = request.key();
    return key == null ? region.getMinTime() : region.getTime(key);
  }

  private ProducerStatus createStatus(
      SourceProgress source, ProducerEntry producer, ExplainSeal request, long closedBefore) {
    long sealedTime = getTime(producer.getSealedRegion(), request);
    long nowNanos = context.getLoop().getMonotonicNanos();
    return new ProducerStatus(
        producer.record.name(),
        producer.record.state(),
        producer.record.isMember() ? Math.max(sealedTime, closedBefore) : sealedTime,
        producer.marks.isEmpty()
            ? ProducerStatus.NEVER
            : TimeUnit.NANOSECONDS.toMillis(nowNanos - producer.lastMarkNanos),
        producer.lastContactNanos == ProducerEntry.NEVER
            ? ProducerStatus.NEVER
            : TimeUnit.NANOSECONDS.toMillis(nowNanos - producer.lastContactNanos),
        producer.stallCause != null,
        producer.record.hasProxiedWriter()
            ? TimeUnit.NANOSECONDS.toMillis(
                nowNanos - producer.getLastRequestNanos(source.getSource().isSelfSealing()))
            : null);
  }

  /** Undoes the membership changes that came after the partition had closed. */
  private @Nullable Agreement findAgreement(SourceProgress source, ExplainSeal request) {
    List<ProducerEntry> producers = source.getProducers();
    BitSet members = new BitSet();
    producers.forEach(producer -> members.set(producer.record.index(), producer.record.isMember()));
    long version = context.getMetadata().getProducerSet(source.getIndex()).membershipVersion();
    for (; version > 1; version--) {
      MembershipChange change =
          context
              .getMetadata()
              .getRecord(
                  MembershipChange.getKey(source.getIndex(), version), MembershipChange.class);
      if (change == null) {
        return null;
      }
      if (getTime(change.closedBefore(), request) < request.before()) {
        if (change.omitsKeys() && request.key() != null) {
          return null;
        }
        break;
      }
      members.set(change.producerIndex(), change.wasMember());
    }
    return new Agreement(
        version, members.stream().mapToObj(index -> producers.get(index).record.name()).toList());
  }
}
