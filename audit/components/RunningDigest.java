package audit;

import io.sealflow.api.Component;
import io.sealflow.api.Configuration;
import io.sealflow.api.InputField;
import io.sealflow.api.LongSlot;
import io.sealflow.api.Output;
import io.sealflow.api.OutputField;
import io.sealflow.api.Row;
import io.sealflow.api.State;
import java.time.Duration;

/**
 * Emits a digest of the ids of a partition, which depends on their order. With {@code gap_ms}, it
 * emits only after such a gap, and starts again. With {@code expiry_ms}, its state expires.
 */
public final class RunningDigest implements Component {
  private long gapMillis;
  private InputField id;
  private InputField time;
  private LongSlot digest;
  private Output output;
  private OutputField digestField;

  static long extendDigest(long digest, long id) {
    return Math.floorMod(digest * 31 + id, 1_000_000_007L);
  }

  @Override
  public void configure(Configuration configuration) {
    id = configuration.getInput("events").getField("id");
    time = configuration.getInput("events").getField("time");
    digest = configuration.declareLong();
    output = configuration.getOutput("rows");
    digestField = output.getField("digest");
    gapMillis = configuration.getLongParameter("gap_ms", 0);
    if (gapMillis > 0) {
      configuration.enableTimers();
    }
    long expiryMillis = configuration.getLongParameter("expiry_ms", 0);
    if (expiryMillis > 0) {
      configuration.setStateExpiry(Duration.ofMillis(expiryMillis));
    }
  }

  @Override
  public void onRecord(Row row, State state) {
    state.setLong(digest, extendDigest(state.getLong(digest), row.getLong(id)));
    if (gapMillis > 0) {
      state.setTimer(row.getLong(time) + gapMillis);
    } else {
      output.setLong(digestField, state.getLong(digest)).emit();
    }
  }

  @Override
  public void onTimer(long timeMillis, State state) {
    output.setLong(digestField, state.getLong(digest)).emit();
    state.clear();
  }
}
