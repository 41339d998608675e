package io.sealflow.simulator;

import io.sealflow.protocol.wire.Principal;

/** A client process. It has no disk and does not restart; add another client instead. */
public final class SimulatedClient extends SimulatedProcess {
  SimulatedClient(Simulation simulation, int address, Principal principal) {
    super(simulation, address, principal);
    startProcess();
  }
}
