package io.sealflow.node.archive;

import io.sealflow.storage.journal.Journal;
import io.sealflow.storage.replica.IngestRole;
import io.sealflow.worker.WorkerRole;
import org.jspecify.annotations.Nullable;

/** The roles of a node that store logs or checkpoints, and the journal that they share. */
public record StorageRoles(
    Journal journal, @Nullable IngestRole ingest, @Nullable WorkerRole worker) {}
