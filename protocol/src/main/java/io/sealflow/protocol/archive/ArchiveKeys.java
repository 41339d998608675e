package io.sealflow.protocol.archive;

import java.util.Locale;

/**
 * The layout of an archive. {@code ID} is an {@link UploadId}.
 *
 * <pre>
 * generations/NUMBER             the cluster that owns the archive; the greatest number counts
 * restore-points/ID              a RestorePoint
 * metadata/ID.PART               a snapshot of the metadata, or of its bundles
 * checkpoints/ID.FILE.PART       a file of a checkpoint
 * logs/ID.NUMBER                 entries of outputs or cuts
 * events/SOURCE/PAGE/ID.NUMBER   entries of a source
 * pages/SOURCE/PAGE/ID           the index of those objects, once no more are added
 * </pre>
 */
public final class ArchiveKeys {
  public static final String GENERATIONS = "generations/";
  public static final String RESTORE_POINTS = "restore-points/";
  public static final String METADATA = "metadata/";
  public static final String CHECKPOINTS = "checkpoints/";
  public static final String LOGS = "logs/";
  public static final String PAGES = "pages/";
  private static final String EVENTS = "events/";

  private ArchiveKeys() {}

  public static String getGenerationKey(int generation) {
    return String.format(Locale.ROOT, "%s%06d", GENERATIONS, generation);
  }

  public static String getEventsPrefix(int source, long pageNumber) {
    return EVENTS + source + "/" + pageNumber + "/";
  }

  /** Returns the prefix of the objects that the page {@code pageKey} lists. */
  public static String getEventsPrefix(String pageKey) {
    return EVENTS + pageKey.substring(PAGES.length(), pageKey.lastIndexOf('/') + 1);
  }

  public static String getPageKey(int source, long pageNumber, UploadId id) {
    return PAGES + source + "/" + pageNumber + "/" + id;
  }

  /** Returns {@code key} without its last segment. */
  public static String getPrefix(String key) {
    return key.substring(0, key.lastIndexOf('/') + 1);
  }
}
