package io.sealflow.protocol.archive;

/** The archive cannot be used until an operator acts. */
public final class ArchiveConflictException extends ArchiveException {
  public ArchiveConflictException(String message) {
    super(message);
  }
}
