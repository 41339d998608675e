"""Reserves loopback ports in the blocks of LoopbackPorts.java, so that no test takes a stopped node's port."""

import random
import socket

BLOCK_SIZE = 32
# Below the ephemeral range, which outgoing connections use.
BLOCK_STARTS = range(10_000, 32_768 - BLOCK_SIZE + 1, BLOCK_SIZE)

# The bound first port of a block reserves it until this process ends.
_reservations: list[socket.socket] = []


def reserve_port_pairs(pair_count: int) -> list[int]:
    """Returns pair_count free ports, each of which is followed by another free port."""
    first_ports: list[int] = []
    for block_start in random.sample(BLOCK_STARTS, len(BLOCK_STARTS)):
        try:
            _reservations.append(socket.create_server(("127.0.0.1", block_start)))
            for port in range(block_start + 1, block_start + BLOCK_SIZE):
                socket.create_server(("127.0.0.1", port)).close()
        except OSError:
            continue
        first_ports += range(block_start + 2, block_start + BLOCK_SIZE, 2)
        if len(first_ports) >= pair_count:
            return first_ports[:pair_count]
    raise OSError(f"pair_count is {pair_count}, but only {len(first_ports)} pairs of ports are free")
