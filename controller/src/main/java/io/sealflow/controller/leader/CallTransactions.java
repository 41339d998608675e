package io.sealflow.controller.leader;

import io.sealflow.controller.leader.LeaderContext.IncomingCall;
import io.sealflow.controller.store.MetadataStore;
import io.sealflow.controller.store.Transaction;
import io.sealflow.protocol.control.ControlException;
import java.util.function.Function;

/** Answers calls whose whole effect is one transaction. */
public final class CallTransactions {
  private CallTransactions() {}

  /**
   * Fills a transaction with {@code body} and replies with its result once that is committed. After
   * a conflict the body runs again. An empty transaction is committed too, which proves that this
   * node still leads and the result is current. The body may throw {@link ControlException}.
   */
  public static <R> void commitAndReply(
      MetadataStore store, IncomingCall<R> call, Function<Transaction, R> body) {
    commitAndReply(store, call, body, () -> {});
  }

  /** Also runs {@code onAnswered} after the reply or the failure. */
  public static <R> void commitAndReply(
      MetadataStore store,
      IncomingCall<R> call,
      Function<Transaction, R> body,
      Runnable onAnswered) {
    Transaction transaction = store.beginTransaction();
    try {
      R result = body.apply(transaction);
      store.commit(
          transaction,
          applied -> {
            if (applied) {
              call.reply(result);
              onAnswered.run();
            } else {
              commitAndReply(store, call, body, onAnswered);
            }
          },
          reason -> {
            call.fail(ControlException.Code.INVALID_REQUEST, reason);
            onAnswered.run();
          });
    } catch (ControlException failure) {
      call.fail(failure.getCode(), String.valueOf(failure.getMessage()));
      onAnswered.run();
    }
  }
}
