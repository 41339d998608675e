package io.sealflow.protocol.env;

/** A function of a node process. */
public enum NodeRole {
  CONTROLLER,
  /** Stores written logs and serves their feeds. */
  INGEST,
  WORKER,
  SEQUENCER,
  GATEWAY,
  /** Reserves a {@link #WORKER} for the tables of sinks, so that no stage delays its lookups. */
  LOOKUP
}
