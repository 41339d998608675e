package io.sealflow.controller.archive;

import static java.util.Objects.requireNonNull;

import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.protocol.archive.ArchiveException;
import io.sealflow.protocol.archive.ArchiveMessages.Failure;
import io.sealflow.protocol.archive.ArchiveMessages.Result;
import io.sealflow.protocol.archive.ArchiveMessages.Task;
import io.sealflow.protocol.archive.ArchiveMessages.Upload;
import io.sealflow.protocol.archive.ArchiveMessages.UploadStatus;
import io.sealflow.protocol.archive.UploadId;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.metadata.ArchiveRestore;
import io.sealflow.protocol.metadata.HistoryPosition;
import io.sealflow.protocol.metadata.NodeRecord;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Has nodes run uploads, and issues the ids of one term of leadership. */
final class UploadClient {
  private static final Duration POLL_PERIOD = Duration.ofMillis(500);
  private static final int MAX_UNANSWERED_COUNT = 10;

  private static final class PendingUpload {
    final CompletableFuture<Result> result = new CompletableFuture<>();
    final NodeSpec node;
    final Upload request;
    int unansweredCount;

    PendingUpload(NodeSpec node, Upload request) {
      this.node = node;
      this.request = request;
    }
  }

  private final LeaderContext context;
  private final int generation;
  private final int timeline;
  private final Map<UploadId, PendingUpload> uploads = new TreeMap<>();
  private final EventLoop.Timer pollTimer;
  private long lastSequence;

  /** The timeline of the term must have been committed. A term has one instance. */
  UploadClient(LeaderContext context) {
    this.context = context;
    generation = ArchiveRestore.getGeneration(context.getMetadata());
    timeline = HistoryPosition.getLatest(context.getMetadata()).timeline().number();
    context.getNetwork().setHandler(UploadStatus.class, this::handleStatus);
    pollTimer =
        context
            .getLoop()
            .scheduleRepeating(
                POLL_PERIOD, () -> List.copyOf(uploads.values()).forEach(this::poll));
  }

  /** Abandons the running uploads, whose results never complete. */
  void close() {
    pollTimer.cancel();
    uploads.clear();
  }

  UploadId createId() {
    return new UploadId(generation, timeline, ++lastSequence);
  }

  /** Returns an id that no running or later upload precedes. */
  UploadId getOldestRunningId() {
    return uploads.isEmpty() ? createId() : uploads.keySet().iterator().next();
  }

  /** The result fails with an {@link ArchiveException} that names the node. */
  <R extends Result> CompletableFuture<R> runTask(int nodeId, Task task, Class<R> resultType) {
    NodeRecord node = requireNonNull(context.getMetadata().getNode(nodeId));
    var upload = new PendingUpload(node.spec(), new Upload(createId(), node.incarnation(), task));
    uploads.put(upload.request.id(), upload);
    poll(upload);
    return upload.result.thenApply(resultType::cast);
  }

  private void poll(PendingUpload upload) {
    if (upload.unansweredCount++ < MAX_UNANSWERED_COUNT) {
      context.getNetwork().getPeer(upload.node.id()).send(upload.request);
    } else {
      finishUpload(upload, new Failure("it does not answer"));
    }
  }

  private void handleStatus(Peer peer, UploadStatus status) {
    PendingUpload upload = uploads.get(status.id());
    if (upload != null) {
      upload.unansweredCount = 0;
      if (status.result() != null) {
        finishUpload(upload, status.result());
      }
    }
  }

  private void finishUpload(PendingUpload upload, Result result) {
    uploads.remove(upload.request.id());
    if (result instanceof Failure(String message)) {
      upload.result.completeExceptionally(
          new ArchiveException("node " + upload.node.name() + " cannot upload: " + message));
    } else {
      upload.result.complete(result);
    }
  }
}
