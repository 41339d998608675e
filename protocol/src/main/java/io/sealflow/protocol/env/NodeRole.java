package io.sealflow.protocol.env;

/** A function of a node process. */
public enum NodeRole {
  CONTROLLER,
  /** Stores written logs and serves their feeds. */
  INGEST,
  WORKER,
  SEQUENCER,
  GATEWAY
}
