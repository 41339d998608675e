package io.sealflow.analyzer.report;

import io.sealflow.analyzer.Analysis;
import io.sealflow.analyzer.ComponentAnalysis;
import io.sealflow.analyzer.SealTerms;
import io.sealflow.analyzer.StreamAnalysis;
import io.sealflow.columnar.time.TimeMapping;
import io.sealflow.model.ComponentPath;
import io.sealflow.model.PathLabel;
import io.sealflow.model.SealTerm;
import io.sealflow.model.Signature;
import io.sealflow.model.SlidingWindow;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Computes the longest wait on the way to each stream. Of equal waits, the first one is the cause.
 */
final class Waits {
  private final Analysis analysis;
  private final SealDelays delays;
  private final Map<String, Wait> waits = new HashMap<>();
  private final Map<String, Collection<SealTerm>> windowTerms = new HashMap<>();

  Waits(Analysis analysis) {
    this.analysis = analysis;
    delays = new SealDelays(analysis.pipeline());
    // The streams are in topological order, so only cycles need further passes.
    boolean changed = true;
    while (changed) {
      changed = false;
      for (StreamAnalysis stream : analysis.streams().values()) {
        String producer = stream.component();
        Wait wait =
            producer == null
                ? Wait.NONE
                : computeWait(analysis.getComponent(producer), stream.name());
        if (wait.millis() > getWait(stream.name()).millis()) {
          waits.put(stream.name(), wait);
          changed = true;
        }
      }
    }
  }

  Wait getWait(String stream) {
    return waits.getOrDefault(stream, Wait.NONE);
  }

  /**
   * Returns how long {@code term} stays open after a record of {@code path} has arrived, at most.
   */
  long getWaitMillis(ComponentAnalysis component, ComponentPath path, SealTerm term) {
    String stream = component.component().signature().getInput(path.from()).stream();
    SlidingWindow sliding = component.component().sliding();
    SealTerm awaited =
        sliding == null ? delayByGap(term, component) : sliding.extendToLastWindow(term);
    return windowTerms.computeIfAbsent(stream, this::getTermsWithDistinctWindows).stream()
        .mapToLong(own -> delays.getDelayMillis(SealTerms.copyWindows(awaited, own)))
        .max()
        .orElseGet(() -> delays.getDelayMillis(awaited));
  }

  /** The last record of a session waits for the gap, whose end may lie within a millisecond. */
  private static SealTerm delayByGap(SealTerm term, ComponentAnalysis component) {
    long gapMillis = component.component().timing().sessionGapMillis();
    return gapMillis == 0 || term.awaitsEndOfStream()
        ? term
        : new SealTerm(
            term.source(),
            term.keyCopies(),
            term.timeFields().stream()
                .map(
                    field ->
                        new SealTerm.TimeField(
                            field.name(), field.window(), field.closing().appendShift(-gapMillis)))
                .toList());
  }

  private Collection<SealTerm> getTermsWithDistinctWindows(String stream) {
    Map<Map<String, TimeMapping>, SealTerm> terms = new HashMap<>();
    for (SealTerm term : analysis.getStream(stream).terms()) {
      terms.putIfAbsent(
          term.timeFields().stream()
              .collect(Collectors.toMap(SealTerm.TimeField::name, SealTerm.TimeField::window)),
          term);
    }
    return terms.values();
  }

  private Wait computeWait(ComponentAnalysis component, String stream) {
    Signature signature = component.component().signature();
    String output =
        signature.outputs().stream()
            .filter(each -> each.stream().equals(stream))
            .findFirst()
            .orElseThrow()
            .name();
    Wait upstream = Wait.NONE;
    long ownMillis = 0;
    for (ComponentPath path : component.paths()) {
      if (!path.to().equals(output)) {
        continue;
      }
      upstream = upstream.getLonger(getWait(signature.getInput(path.from()).stream()));
      for (Signature.Input writer :
          path.label() == PathLabel.CR ? List.<Signature.Input>of() : signature.getWriters()) {
        upstream = upstream.getLonger(getWait(writer.stream()));
      }
      long pathMillis =
          component.getAwaitedTerms(path).stream()
              .mapToLong(term -> getWaitMillis(component, path, term))
              .max()
              .orElse(path.isFinal() ? Wait.FOREVER : 0);
      ownMillis = Math.max(ownMillis, pathMillis);
    }
    return upstream.getLonger(new Wait(ownMillis, component.getName()));
  }
}
