package io.sealflow.store;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.sealflow.columnar.bytes.WireWriter;
import io.sealflow.protocol.engine.CorruptFileException;
import io.sealflow.protocol.engine.Hashes;
import io.sealflow.protocol.engine.ShardRange;
import io.sealflow.protocol.engine.StateExecutors;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.env.DiskFile;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.memory.MemoryPool;
import io.sealflow.protocol.wire.RecordCodec;
import io.sealflow.simulator.Simulation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SortedStoreTest {
  private record Value(byte[] bytes, long expiryTime) {}

  private final Disk disk =
      new Simulation(0).addNode(1, NodeRole.WORKER, _ -> {}).getContext().disk();
  private final NavigableMap<byte[], Value> expected = new TreeMap<>(Arrays::compareUnsigned);

  private final List<Runnable> tasks = new ArrayList<>();
  private final MemoryPool writeBuffers = new MemoryPool(64 << 10);

  private static SortedStore createStore(Disk directory) {
    return new SortedStore(new RunDirectory(directory, _ -> true), 0, 4096);
  }

  /** Creates a store whose background work waits in {@link #tasks}. */
  private SortedStore createDeferringStore(Disk directory) {
    StateExecutors executors = new StateExecutors(tasks::add, tasks::add, tasks::add, writeBuffers);
    return new SortedStore(new RunDirectory(directory, _ -> true, executors), 0, 4096);
  }

  private SortedStore createStore(boolean defersTasks) {
    return defersTasks ? createDeferringStore(disk) : createStore(disk);
  }

  /** Runs a random task in one of {@code period} calls. */
  private void runSomeTask(Random random, int period) {
    if (!tasks.isEmpty() && random.nextInt(period) == 0) {
      tasks.remove(random.nextInt(tasks.size())).run();
    }
  }

  private void runAllTasks() {
    while (!tasks.isEmpty()) {
      tasks.removeFirst().run();
    }
  }

  /** Few byte values give long common prefixes, and keys that differ only in trailing zeros. */
  private static byte[] createKey(Random random) {
    byte[] key = new byte[random.nextBoolean() ? random.nextInt(6) : 16 + random.nextInt(6)];
    for (int index = Math.max(0, key.length - 5); index < key.length; index++) {
      key[index] = (byte) (random.nextInt(3) - 1);
    }
    return key;
  }

  private static byte[] createValue(Random random) {
    byte[] value = new byte[random.nextInt(10) == 0 ? random.nextInt(9000) : random.nextInt(9)];
    random.nextBytes(value);
    return value;
  }

  private static byte[] createHashedKey(int number) {
    return ByteBuffer.allocate(8).putInt((int) Hashes.combine(0, number)).putInt(number).array();
  }

  private static WireWriter toWriter(byte[] bytes) {
    WireWriter writer = new WireWriter();
    writer.writeRaw(bytes, 0, bytes.length);
    return writer;
  }

  private static void compactFully(SortedStore store) {
    for (boolean hasWork = true; hasWork; ) {
      hasWork = store.compactSlice();
    }
  }

  private static void assertEntries(Map<byte[], Value> entries, StoreCursor cursor) {
    entries.forEach(
        (key, value) -> {
          assertTrue(cursor.moveNext());
          assertArrayEquals(key, cursor.getKey());
          assertArrayEquals(value.bytes, cursor.getValue());
        });
    assertFalse(cursor.moveNext());
  }

  private void writeKeys(SortedStore store, Stream<byte[]> keys, byte[] value) {
    WriteBatch batch = new WriteBatch();
    Set<byte[]> distinctKeys = new TreeSet<>(Arrays::compareUnsigned);
    keys.filter(distinctKeys::add)
        .forEach(
            key -> {
              batch.putValue(toWriter(key), toWriter(value));
              expected.put(key, new Value(value, SortedStore.NO_EXPIRY));
            });
    store.writeBatch(batch);
  }

  private void writeNumbers(SortedStore store, int from, int to, byte... value) {
    writeKeys(store, IntStream.range(from, to).mapToObj(SortedStoreTest::createHashedKey), value);
  }

  @ParameterizedTest
  @CsvSource({
    "1, false",
    "2, false",
    "3, false",
    "4, false",
    "5, false",
    "6, false",
    "1, true",
    "2, true",
    "3, true",
    "4, true",
    "5, true",
    "6, true"
  })
  void agreesWithTreeMap(int seed, boolean defersTasks) {
    Random random = new Random(seed);
    SortedStore store = createStore(defersTasks);
    for (int time = 0; time < 6000; time++) {
      runSomeTask(random, seed * seed);
      byte[] key = createKey(random);
      byte[] value = createValue(random);
      int choice = random.nextInt(100);
      if (choice < 50) {
        long expiryTime =
            random.nextBoolean() ? SortedStore.NO_EXPIRY : time + 1 + random.nextInt(900);
        store.putValue(key, value, expiryTime);
        expected.put(key, new Value(value, expiryTime));
      } else if (choice < 70) {
        store.deleteKey(key);
        expected.remove(key);
      } else if (choice < 76) {
        writeKeys(store, Stream.generate(() -> createKey(random)).limit(80), value);
      } else if (choice < 78 && key.length > 2 && Keys.getPrefixEnd(key) != null) {
        store.deleteRange(key, Keys.getPrefixEnd(key));
        expected.subMap(key, Keys.getPrefixEnd(key)).clear();
      } else if (choice < 82) {
        long expiredTime = time;
        store.advanceExpiry(expiredTime);
        expected.values().removeIf(each -> each.expiryTime <= expiredTime);
      } else if (choice < 83) {
        StoreManifest manifest = store.createManifest();
        store.putValue(key, value, SortedStore.NO_EXPIRY);
        compactFully(store);
        store.close();
        store = createStore(defersTasks);
        RecordCodec<StoreManifest> codec = RecordCodec.of(StoreManifest.class);
        store.openFiles(codec.decode(codec.encode(manifest)));
      } else if (choice < 85) {
        assertEntries(expected.tailMap(key), store.scanRange(key, null));
      } else if (choice < 85 + 2 * seed) {
        store.compactSlice();
      }
      byte[] probe = random.nextBoolean() ? key : createKey(random);
      assertArrayEquals(
          expected.containsKey(probe) ? expected.get(probe).bytes : null, store.getValue(probe));
    }
    assertEntries(expected, store.scanPrefix(new byte[0]));
  }

  @Test
  void writesAndMergesTouchNoFileOnTheOwnersThread() {
    SortedStore store = createDeferringStore(disk);
    for (int part = 0; part < 4; part++) {
      writeNumbers(store, 50 * part, 50 * part + 100, (byte) part);
    }
    assertEquals(List.of(), disk.listNames());
    expected.forEach((key, value) -> assertArrayEquals(value.bytes, store.getValue(key)));
    runAllTasks();
    compactFully(store);
    assertEquals(4, disk.listNames().size());
    assertEquals(0, writeBuffers.getReservedBytes());
    runAllTasks();
    compactFully(store);
    assertEquals(1, disk.listNames().size());
    assertEntries(expected, store.scanPrefix(new byte[0]));
  }

  @Test
  void memoryAndRunsStayBoundedWhileTheExecutorsStall() {
    SortedStore store = createDeferringStore(disk);
    boolean wasBacklogged = false;
    for (int part = 0; part < 300; part++) {
      writeNumbers(store, 100 * part, 100 * part + 100, (byte) part);
      wasBacklogged |= store.isBacklogged();
      assertTrue(writeBuffers.getFreeBytes() >= 0);
      assertTrue(store.getRunCount() < 2 * CompactionPolicy.MAX_RUN_COUNT);
    }
    assertTrue(wasBacklogged);
    assertEntries(expected, store.scanPrefix(new byte[0]));
    store.close();
    runAllTasks();
    assertEquals(List.of(), disk.listNames());
  }

  @Test
  void inheritedRunsPauseOnlyAnOwnerThatAddsMore() {
    Disk parentDisk = disk.openDirectory("parent");
    SortedStore parent = createStore(parentDisk);
    writeNumbers(parent, 0, 100, (byte) 1);
    SortedStore child = createDeferringStore(disk.openDirectory("child"));
    for (int count = 0; count <= CompactionPolicy.BACKLOG_RUN_COUNT; count++) {
      child.inheritFiles(parent.createManifest(), parentDisk, HashRange.ALL);
    }
    assertTrue(child.compactSlice());
    assertFalse(child.isBacklogged());
    assertTrue(child.defersOptionalWrites());
    writeNumbers(child, 100, 200, (byte) 1);
    assertTrue(child.isBacklogged());
  }

  @Test
  void listedFileOutlivesItsCompaction() {
    RunDirectory directory = new RunDirectory(disk, _ -> true);
    SortedStore store = new SortedStore(directory, 0, 4096);
    for (int part = 0; part < 4; part++) {
      writeNumbers(store, 0, 100, (byte) part);
    }
    List<String> checkpointedNames = directory.getFileNames();
    compactFully(store);
    assertEquals(1, store.getRunCount());
    assertTrue(disk.listNames().containsAll(checkpointedNames));
  }

  @Test
  void cursorContinuesAcrossWritesAndCompactionsOfSeveralFiles() {
    SortedStore store = createStore(disk);
    for (int part = 0; part < 4; part++) {
      writeNumbers(store, part * 160_000, part * 160_000 + 170_000, (byte) part);
    }
    StoreCursor cursor = store.scanPrefix(new byte[0]);
    int index = 0;
    for (Map.Entry<byte[], Value> entry : expected.entrySet()) {
      assertTrue(cursor.moveNext());
      assertArrayEquals(entry.getKey(), cursor.getKey());
      assertArrayEquals(entry.getValue().bytes, cursor.getValue());
      if (index++ % 14_000 == 0) {
        store.deleteKey(entry.getKey());
        store.compactSlice();
      }
    }
    assertFalse(cursor.moveNext());
    assertTrue(store.getRunCount() <= 2);
    store.close();
    assertEquals(List.of(), disk.listNames());
  }

  @Test
  void splitAndMergeReferToRangesOfTheOldFiles() {
    Disk parentDisk = disk.openDirectory("parent");
    SortedStore parent = createStore(parentDisk);
    writeNumbers(parent, 0, 3000, (byte) 1);
    StoreManifest manifest = parent.createManifest();
    SortedStore merged = createStore(disk.openDirectory("merged"));
    for (int shard = 0; shard < 3; shard++) {
      ShardRange range = new ShardRange(shard, 3);
      Disk childDisk = disk.openDirectory("child-" + shard);
      SortedStore child = createStore(childDisk);
      child.inheritFiles(manifest, parentDisk, HashRange.of(range));
      NavigableMap<byte[], Value> own = new TreeMap<>(expected);
      own.keySet().removeIf(key -> !range.contains(ByteBuffer.wrap(key).getLong()));
      assertEntries(own, child.scanPrefix(new byte[0]));
      expected
          .keySet()
          .forEach(key -> assertEquals(own.containsKey(key), child.getValue(key) != null));
      assertEquals(
          RunFileName.parseName(parentDisk.listNames().getFirst()).contentHash(),
          RunFileName.parseName(childDisk.listNames().getFirst()).contentHash());
      child.deleteKey(own.firstKey());
      expected.remove(own.firstKey());
      merged.inheritFiles(child.createManifest(), childDisk, HashRange.ALL);
    }
    assertEntries(expected, merged.scanPrefix(new byte[0]));
    compactFully(merged);
    assertEntries(expected, merged.scanPrefix(new byte[0]));
  }

  @Test
  void corruptByteNeverGivesWrongAnswer() {
    SortedStore original = createStore(disk);
    writeNumbers(original, 0, 150, (byte) 7);
    StoreManifest manifest = original.createManifest();
    int detectedCount = 0;
    try (DiskFile file = disk.openFile(disk.listNames().getFirst())) {
      for (int position = 0; position < file.getSize(); position++) {
        ByteBuffer stored = ByteBuffer.allocate(1);
        file.read(position, stored);
        file.write(position, ByteBuffer.wrap(new byte[] {(byte) ~stored.get(0)}));
        try (SortedStore store = createStore(disk)) {
          store.openFiles(manifest);
          expected.forEach((key, value) -> assertArrayEquals(value.bytes, store.getValue(key)));
          assertEntries(expected, store.scanPrefix(new byte[0]));
        } catch (CorruptFileException _) {
          detectedCount++;
        }
        file.write(position, stored.flip());
      }
    }
    assertTrue(detectedCount > 150 * 11, "detected " + detectedCount);
  }

  @Test
  void diskUseOfExpiringKeysLevelsOff() {
    SortedStore store = createStore(disk);
    long[] maxBytes = new long[2];
    for (int time = 0; time < 40_000; time++) {
      store.putValue(createHashedKey(time), new byte[20], time + 1000);
      store.advanceExpiry(time);
      compactFully(store);
      int phase = time < 5000 ? 0 : 1;
      maxBytes[phase] = Math.max(maxBytes[phase], store.getDiskBytes());
    }
    assertTrue(maxBytes[1] < 1.5 * maxBytes[0], Arrays.toString(maxBytes));
  }

  @Test
  void sparseRunIsRewrittenInLessSpaceThanItsFile() {
    long[] freeBytes = {0};
    SortedStore store =
        new SortedStore(new RunDirectory(disk, byteCount -> byteCount <= freeBytes[0]), 0, 4096);
    for (int part = 0; part < 4; part++) {
      writeNumbers(store, part * 5000, part * 5000 + 10_000, (byte) part);
    }
    assertFalse(store.compactSlice());
    long initialBytes = store.getDiskBytes();
    freeBytes[0] = initialBytes / 8;
    assertFalse(store.rewriteSparseRun());
    byte[] endKey = {(byte) 0xc0};
    store.deleteRange(Keys.FIRST, endKey);
    expected.headMap(endKey).clear();
    assertFalse(store.compactSlice());

    for (int part = 0; part < 4; part++) {
      assertTrue(store.rewriteSparseRun());
      compactFully(store);
    }

    assertFalse(store.rewriteSparseRun());
    assertTrue(store.getDiskBytes() < initialBytes / 2);
    assertEntries(expected, store.scanPrefix(new byte[0]));
  }

  @Test
  void compactionWaitsForDiskSpace() {
    AtomicBoolean hasSpace = new AtomicBoolean();
    SortedStore store = new SortedStore(new RunDirectory(disk, _ -> hasSpace.get()), 0, 4096);
    for (int part = 0; part < 4; part++) {
      writeNumbers(store, 0, 100, (byte) part);
    }
    assertFalse(store.compactSlice());
    assertEquals(4, disk.listNames().size());
    hasSpace.set(true);
    compactFully(store);
    assertEquals(1, disk.listNames().size());
    assertEntries(expected, store.scanPrefix(new byte[0]));
  }
}
