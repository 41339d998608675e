package io.sealflow.testkit.simulation;

import io.sealflow.api.Component;
import io.sealflow.api.Configuration;
import io.sealflow.api.InputField;
import io.sealflow.api.LongSlot;
import io.sealflow.api.Output;
import io.sealflow.api.OutputField;
import io.sealflow.api.Row;
import io.sealflow.api.State;

/** A custom component whose result depends on the order of all records, and that fails on some. */
@SuppressWarnings("NullAway.Init") // configure assigns the handles.
public final class OrderDigest implements Component {
  private static final long FAILING_AMOUNT = 13;

  private InputField eventId;
  private InputField amount;
  private LongSlot digest;
  private Output digests;
  private OutputField digestField;

  @Override
  public void configure(Configuration configuration) {
    eventId = configuration.getInput("events").getField("event_id");
    amount = configuration.getInput("events").getField("amount");
    digest = configuration.declareLong();
    digests = configuration.getOutput("digests");
    digestField = digests.getField("digest");
  }

  @Override
  public void onRecord(Row row, State state) {
    state.setLong(digest, 31 * state.getLong(digest) + row.getLong(eventId));
    if (row.getLong(amount) == FAILING_AMOUNT) {
      throw new IllegalArgumentException("amount is " + FAILING_AMOUNT);
    }
  }

  @Override
  public void onClose(State state) {
    digests.setLong(digestField, state.getLong(digest)).emit();
  }
}
