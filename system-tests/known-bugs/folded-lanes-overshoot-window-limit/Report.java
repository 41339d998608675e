import io.sealflow.api.*;
public final class Report implements Component {
  private InputField amount; private LongSlot total; private Input events; private Output finals, answers; private OutputField finalTotal, answerTotal;
  public void configure(Configuration c) {
    events = c.getInput("events"); amount = events.getField("amount"); total = c.declareLong();
    finals = c.getOutput("finals"); answers = c.getOutput("answers"); finalTotal = finals.getField("total"); answerTotal = answers.getField("total");
  }
  public void onRecord(Row row, State state) {
    if (row.getInput() == events) state.setLong(total, state.getLong(total) + row.getLong(amount));
    else answers.setLong(answerTotal, state.getLong(total)).emit();
  }
  public void onClose(State state) { if (state.getLong(total) % 7 == 0) finals.setLong(finalTotal, state.getLong(total)).emit(); }
}
