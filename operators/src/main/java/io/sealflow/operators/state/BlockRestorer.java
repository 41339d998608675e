package io.sealflow.operators.state;

import io.sealflow.api.Codec;
import io.sealflow.operators.expression.Bitmaps;
import io.sealflow.protocol.batch.ArrayArena;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchDecoder;
import io.sealflow.protocol.batch.Column;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Inserts the partitions of stored blocks into one table, for the components that share it. */
public final class BlockRestorer {
  private static final ThreadLocal<ArrayArena> ARENA = ThreadLocal.withInitial(ArrayArena::new);

  private final List<FieldCopier> copiers;
  private final PartitionTable table;
  private final int[] keyColumns;
  private final NamedTable.KeyFilter filter;
  private final double sizeRatio;
  private final Map<String, String> sharedStrings = new HashMap<>();

  /** The fragments of the next block's objects. */
  private final List<InputStream> fragments = new ArrayList<>();

  private boolean isOverwriting;
  private boolean hasAdoptedFiles;

  /** Whether an object of the next block has to be measured. */
  private boolean hasLargeObject;

  /**
   * Creates a restorer.
   *
   * @param copiers at least one; all read the same stored table and write the same table
   * @param sizeRatio the expected size of a window after the whole restore, relative to its stored
   *     size
   */
  public BlockRestorer(List<FieldCopier> copiers, NamedTable.KeyFilter filter, double sizeRatio) {
    this.copiers = copiers;
    this.filter = filter;
    this.sizeRatio = sizeRatio;
    table = copiers.getFirst().getTable();
    keyColumns = copiers.getFirst().getKeyColumns();
  }

  List<FieldCopier> getCopiers() {
    return copiers;
  }

  /** Returns whether the stored table has the components and the fields of the table. */
  boolean isIdentity() {
    List<NamedTable> sharers = table.getStoredPartitions().sharers;
    List<NamedTable.Description> descriptions = NamedTable.describeSharers(sharers);
    return copiers.size() == sharers.size()
        && IntStream.range(0, copiers.size())
            .allMatch(
                index ->
                    copiers.get(index).isIdentity(sharers.get(index), descriptions.get(index)));
  }

  /** Makes each following row replace what its components have in the partition with its key. */
  void enableOverwriting() {
    isOverwriting = true;
  }

  /**
   * Declares that the table refers to the snapshot's files, and that each following row has all of
   * its partition. Nothing is then read from those files.
   */
  void declareAdoptedFiles() {
    hasAdoptedFiles = true;
  }

  /** Restores a block of a {@link TableSnapshot}. */
  public void restoreBlock(byte[] bytes) throws IOException {
    restoreBlock(bytes, ARENA.get());
    table.splitOversizedRanges();
  }

  /** Resets {@code arena}, and decodes {@code bytes} into it. */
  private void restoreBlock(byte[] bytes, ArrayArena arena) throws IOException {
    if (ObjectFragments.isFragment(bytes)) {
      fragments.add(ObjectFragments.openFragment(bytes));
      return;
    }
    arena.reset();
    ByteBuffer block = ByteBuffer.wrap(bytes);
    DerivedColumns derived = DerivedColumns.readPrefix(block);
    int storedWindowSize = block.getInt();
    Batch batch = BatchDecoder.decode(readPart(block), arena);
    List<@Nullable Object @Nullable []> objects = new ArrayList<>();
    while (block.hasRemaining()) {
      objects.add(decodeObjects(readPart(block), objects.size(), batch.rowCount()));
    }
    fragments.clear();
    List<Column> words =
        derived.restoreColumns(
            batch.columns().subList(keyColumns.length, batch.columns().size()),
            batch.rowCount(),
            arena);
    restoreRows(
        new StateBlock(batch.project(keyColumns), new Batch(batch.rowCount(), words), objects),
        (int) (storedWindowSize * sizeRatio),
        arena);
  }

  public void restoreBlock(StateBlock block) {
    restoreRows(block, 0, ArrayArena.HEAP);
    table.splitOversizedRanges();
  }

  private void restoreRows(StateBlock stored, int expectedWindowSize, ArrayArena arena) {
    StateBlock own = stored.selectRows(filter.findRows(stored.keys()), arena);
    if (hasAdoptedFiles) {
      insertOverFiles(own, expectedWindowSize, arena);
      return;
    }
    if (isOverwriting && own.keys().rowCount() > 0) {
      Slots previous = table.find(own.keys());
      copiers.forEach(copier -> copier.clearFields(previous));
    }
    StateBlock block = own.selectRows(findUsedRows(own), arena);
    if (block.keys().rowCount() == 0) {
      return;
    }
    if (!isOverwriting && table.hasFiles()) {
      // Loads the partitions that another stored table has restored, and that were evicted since.
      table.find(block.keys());
    }
    Slots slots = insertKeys(block.keys(), expectedWindowSize);
    copyFields(block, slots, arena);
  }

  private void copyFields(StateBlock block, Slots slots, ArrayArena arena) {
    copiers.forEach(copier -> copier.copyFields(block, slots, arena));
    StoredPartitions stored = table.getStore().stored;
    if (hasLargeObject && stored != null && stored.slotCodec.hasUserCodec()) {
      table.getStore().largeObjects.measureSlots(slots);
    }
    hasLargeObject = false;
  }

  private void insertOverFiles(StateBlock block, int expectedWindowSize, ArrayArena arena) {
    if (block.keys().rowCount() == 0) {
      return;
    }
    Slots slots = insertKeys(block.keys(), expectedWindowSize);
    copyFields(block, slots, arena);
    long[] isStored = block.words().columns().getLast().values();
    SlotStore store = table.getStore();
    for (int row = 0; row < slots.getCount(); row++) {
      store.flags.setFlags(slots.slots[row], (int) isStored[row] * CacheFlags.STORED);
      table.countUncached(store.getOwner(slots.slots[row]), -isStored[row]);
    }
  }

  /**
   * As {@link PartitionTable#findOrInsert}, for keys that are mostly absent, for which the search
   * for candidates would be in vain. It loads no stored partition.
   *
   * @param expectedWindowSize the partitions to reserve if the window is new
   */
  private Slots insertKeys(Batch keys, int expectedWindowSize) {
    int rowCount = keys.rowCount();
    EncodedKeys encoded = table.encodeKeys(keys);
    long[] hashes = encoded.hashes();
    Batch windowValues = keys.project(table.getWindowColumns());
    EncodedKeys windowWords = EncodedKeys.encode(table.getWindowFields(), windowValues, hashes);
    // The stored table may have had fewer window fields, or coalesced its windows.
    boolean isOneWindow = windowWords.isConstant(rowCount);
    WindowTable window = table.getWindow(windowValues, 0, true);
    window.reservePartitions(table.isCoalescing() || !isOneWindow ? 0 : expectedWindowSize);
    table.accessWindow(window, rowCount);
    encoded.computeHashes(rowCount);
    window.prefetchBuckets(hashes, rowCount);
    int[] slots = new int[rowCount];
    for (int row = 0; row < rowCount; row++) {
      if (!isOneWindow && row > 0 && !windowWords.haveEqualWords(row - 1, row)) {
        window = table.getWindow(windowValues, row, true);
        table.accessWindow(window, 0);
      }
      slots[row] = window.findSlot(encoded, row, hashes[row], true);
    }
    return new Slots(table.getStore(), slots);
  }

  /** Returns the rows in which a restored component has a partition, or null if all are such. */
  private int @Nullable [] findUsedRows(StateBlock block) {
    int rowCount = block.keys().rowCount();
    long[] usedBits = new long[rowCount];
    for (FieldCopier copier : copiers) {
      StateLayout.Flag flag = copier.getStoredPresenceFlag();
      if (flag == null) {
        return null;
      }
      long[] words = block.words().getColumn(flag.word()).values();
      long mask = flag.mask();
      for (int row = 0; row < rowCount; row++) {
        usedBits[row] |= words[row] & mask;
      }
    }
    long[] rows = Bitmaps.createFull(rowCount);
    for (int row = 0; row < rowCount; row++) {
      if (usedBits[row] == 0) {
        Bitmaps.clearBit(rows, row);
      }
    }
    return Bitmaps.countRows(rows, rowCount) == rowCount ? null : Bitmaps.toIndexes(rows, rowCount);
  }

  private static byte[] readPart(ByteBuffer block) {
    byte[] part = new byte[block.getInt()];
    block.get(part);
    return part;
  }

  /** Returns null if there is no value. */
  private @Nullable Object @Nullable [] decodeObjects(byte[] bytes, int index, int rowCount)
      throws IOException {
    if (bytes.length == 0) {
      return null;
    }
    @Nullable Object[] values = new Object[rowCount];
    for (ByteBuffer entries = ByteBuffer.wrap(bytes); entries.hasRemaining(); ) {
      int row = entries.getInt();
      values[row] = decodeObject(openObject(entries), index);
    }
    return values;
  }

  /** Returns null if no restored field takes the stored object {@code index}. */
  @Nullable Object decodeObject(InputStream bytes, int index) throws IOException {
    for (FieldCopier copier : copiers) {
      StateField target = copier.findObjectTarget(index);
      if (target != null) {
        Codec<Object> codec = copier.getCodec(target);
        hasLargeObject |= bytes.available() >= LargeObjects.MIN_BYTES;
        Object value = new StateInput(bytes, sharedStrings).readObject(codec, target.name());
        if (codec instanceof ValidatingCodec<Object> validating) {
          validating.validateValue(value);
        }
        return value;
      }
    }
    return null;
  }

  private InputStream openObject(ByteBuffer entries) {
    if (entries.getInt(entries.position()) >= 0) {
      return new ByteArrayInputStream(readPart(entries));
    }
    int fragmentCount = -entries.getInt();
    int firstFragment = entries.getInt();
    List<InputStream> parts =
        new ArrayList<>(fragments.subList(firstFragment, firstFragment + fragmentCount));
    parts.add(new ByteArrayInputStream(readPart(entries)));
    return new SequenceInputStream(Collections.enumeration(parts));
  }
}
