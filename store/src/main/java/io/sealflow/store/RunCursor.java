package io.sealflow.store;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a {@link Run} from a key on. It is invalid after a change of the run. */
final class RunCursor implements EntryCursor {
  private final FileCursor file = new FileCursor();
  private final List<Extent> extents;
  private final Entry from;
  private final int hashOffset;
  private int extentIndex;
  private boolean isPositioned;

  RunCursor(Run run, byte[] fromKey, int hashOffset) {
    this.hashOffset = hashOffset;
    from = Entry.ofKey(fromKey);
    extents = run.getExtents();
    extentIndex = run.findExtent(from);
  }

  @Override
  public @Nullable Entry readNextEntry() {
    while (extentIndex < extents.size()) {
      Extent extent = extents.get(extentIndex);
      Entry entry = isPositioned ? file.readNextEntry() : seekExtent(extent);
      if (entry == null || entry.compareKeys(extent.to()) >= 0) {
        extentIndex++;
        isPositioned = false;
      } else if (extent.hashes().containsKey(entry, hashOffset)) {
        return entry;
      }
    }
    return null;
  }

  private @Nullable Entry seekExtent(Extent extent) {
    isPositioned = true;
    Entry key = from.compareKeys(extent.from()) > 0 ? from : extent.from();
    RunFile source = extent.file();
    return file.seekKey(source, file.findBlock(source, key, source.estimateBlock(key, 0)), key);
  }
}
