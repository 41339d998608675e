package io.sealflow.protocol.engine;

/**
 * A spill or state file is damaged. The engine is unusable, and the replica must restore from a
 * peer.
 */
public final class CorruptFileException extends RuntimeException {
  private final String fileName;

  public CorruptFileException(String fileName, long position) {
    super("the file " + fileName + " has a wrong checksum in the block at byte " + position);
    this.fileName = fileName;
  }

  public String getFileName() {
    return fileName;
  }
}
