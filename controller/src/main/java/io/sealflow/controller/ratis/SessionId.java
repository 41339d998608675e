package io.sealflow.controller.ratis;

import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;

/** A Ratis peer id: a controller, and a number that it draws whenever it starts a server. */
record SessionId(int nodeId, long session) {
  static SessionId parse(RaftPeerId peerId) {
    String[] parts = peerId.toString().split("_", 2);
    return new SessionId(Integer.parseInt(parts[0]), HexFormat.fromHexDigitsToLong(parts[1]));
  }

  /** Returns the sessions in the order of their node ids. */
  static List<SessionId> parseAll(Stream<RaftPeerId> peerIds) {
    return peerIds
        .map(SessionId::parse)
        .sorted(Comparator.comparingInt(SessionId::nodeId))
        .toList();
  }

  RaftPeer toPeer() {
    return RaftPeer.newBuilder().setId("%d_%016x".formatted(nodeId, session)).build();
  }
}
