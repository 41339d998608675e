package io.sealflow.analyzer;

import io.sealflow.api.Schema;
import io.sealflow.model.SealTerm;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The derived properties of a stream.
 *
 * @param component the component that emits the stream, or null for a source
 * @param terms the seal terms; empty if the stream is not sealed
 * @param unsealedCause why the stream is not sealed, or null if it is
 * @param label the anomaly if seals are honoured and nothing is ordered
 * @param enforcedLabel the anomaly that remains under the plan
 */
public record StreamAnalysis(
    String name,
    Schema schema,
    @Nullable String component,
    List<SealTerm> terms,
    @Nullable String unsealedCause,
    boolean onCycle,
    StreamLabel label,
    StreamLabel enforcedLabel) {

  public boolean isSealed() {
    return !terms.isEmpty();
  }
}
