package io.sealflow.protocol.env;

/**
 * The claims of the nodes that share a file system, in any process. A claim outlasts its process,
 * because a node that is paused or restarting still needs the space.
 */
public interface DiskClaims {
  /** The claims of a directory that belongs to no node. */
  DiskClaims UNSHARED =
      new DiskClaims() {
        @Override
        public void setOwnClaim(DiskClaim claim) {
          throw new IllegalStateException("only a node's data directory stores a claim");
        }

        @Override
        public DiskClaim getTotalClaim() {
          return DiskClaim.NONE;
        }
      };

  void setOwnClaim(DiskClaim claim);

  /** Returns the sum of all nodes' claims, including this node's. */
  DiskClaim getTotalClaim();
}
