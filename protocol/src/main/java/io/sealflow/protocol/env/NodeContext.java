package io.sealflow.protocol.env;

/**
 * The injected environment of one start of a node process.
 *
 * @param incarnation drawn at random at each start
 */
public record NodeContext(
    NodeSpec node, long incarnation, EventLoop loop, Network network, Disk disk, Metrics metrics) {}
