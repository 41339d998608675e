package io.sealflow.protocol.archive;

/** The contents of an archive do not allow an operation. The message names the cause. */
public class ArchiveException extends RuntimeException {
  public ArchiveException(String message) {
    super(message);
  }
}
