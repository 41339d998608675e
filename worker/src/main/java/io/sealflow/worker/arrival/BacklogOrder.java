package io.sealflow.worker.arrival;

import io.sealflow.protocol.id.LogId;
import io.sealflow.worker.arrival.ArrivalMessages.WriterFrontier;
import io.sealflow.worker.input.InputDriver;
import io.sealflow.worker.shard.Frontier;
import io.sealflow.worker.shard.ShardContext;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes the replicas of a shard read a backlog in the same order. Each server would choose another
 * one, and the replicas would fill their credit with rows that no peer has produced yet.
 *
 * <p>A writer that runs out of credit leads: it announces its frontier after each slice of work,
 * until its backlog has ended. Standbys then read exactly those ranges. At other times they do not
 * wait for the writer.
 */
final class BacklogOrder {
  /** The time after which a writer that has credit, or a silent one, no longer leads; 1 s. */
  private static final int TIMEOUT_TICKS = 25;

  private final ShardContext context;
  private final LogId log;
  private final InputDriver driver;
  private final BooleanSupplier hasCredit;
  private int leadingTickCount;
  private int followingTickCount;
  private boolean isAnnouncementScheduled;

  BacklogOrder(ShardContext context, LogId log, InputDriver driver, BooleanSupplier hasCredit) {
    this.hasCredit = hasCredit;
    this.context = context;
    this.log = log;
    this.driver = driver;
  }

  boolean isLeading() {
    return leadingTickCount > 0;
  }

  boolean isFollowing() {
    return followingTickCount > 0;
  }

  /** Called on the writer after it has produced rows. */
  void onOutput() {
    if (!hasCredit.getAsBoolean()) {
      if (!isLeading()) {
        driver.followWriter(null);
      }
      leadingTickCount = TIMEOUT_TICKS;
    }
    if (isLeading() && !isAnnouncementScheduled) {
      isAnnouncementScheduled = true;
      context
          .node()
          .loop()
          .execute(
              () -> {
                isAnnouncementScheduled = false;
                announceFrontier();
              });
    }
  }

  /** Follows the writer to {@code frontier}, or stops following if it is null. */
  void followWriter(@Nullable Frontier frontier) {
    followingTickCount = frontier == null ? 0 : TIMEOUT_TICKS;
    driver.followWriter(frontier);
    context.listener().onReady();
  }

  void onTick(boolean isWriter) {
    if (isFollowing() && (isWriter || --followingTickCount == 0)) {
      followWriter(null);
    }
    if (isLeading()) {
      if (!isWriter) {
        leadingTickCount = 0;
      } else if (!driver.isLagging()) {
        leadingTickCount--;
      }
      announceFrontier();
    }
  }

  private void announceFrontier() {
    WriterFrontier message =
        new WriterFrontier(
            log, isLeading() ? driver.getFrontier() : null, hasCredit.getAsBoolean());
    context.getPeerNodes().forEach(nodeId -> context.sendMessage(nodeId, message));
  }
}
