package io.sealflow.migration;

import io.sealflow.api.Codec;
import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.engine.batch.Batches;
import io.sealflow.engine.snapshot.OlderSnapshots;
import io.sealflow.model.Component;
import io.sealflow.operators.factory.Operators;
import io.sealflow.operators.state.BlockRestorer;
import io.sealflow.operators.state.InlineRow;
import io.sealflow.operators.state.NamedTable;
import io.sealflow.operators.state.PartitionTable;
import io.sealflow.operators.state.StateBlock;
import io.sealflow.operators.state.StateField;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.operators.state.StringPool;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.batch.ColumnBuilder;
import io.sealflow.protocol.engine.SlicedIo;
import java.io.DataInput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the operator state of release c5113af. Its slots had the current fields in the order of
 * their declaration, except those that were added later.
 *
 * <pre>
 * table:  wordCount(4) objectCount(4) windowCount(4) window...
 * window: bytes(batch of window values) partitionCount(4) capacity(4) isHashScrambled(1) block...
 * block:  bytes(batch of words) hasObjects(1) [(isPresent(1) [object])...]
 * </pre>
 */
final class LegacyTables {
  private static final int OPERATOR_VERSION = 2;

  /** These snapshots list tables by position, and have none with such a name. */
  private static final List<String> LATER_TABLE_PREFIXES = List.of("pages of ", "panes of ");

  /** Parts of the names of the fields that were added later. */
  private static final List<String> ADDED_FIELDS =
      List.of("$pages of ", "$unbounded", InlineRow.PREFIX);

  private final OlderSnapshots.Target target;
  private final DataInput input;

  LegacyTables(OlderSnapshots.Target target, DataInput input) {
    this.target = target;
    this.input = input;
  }

  /**
   * Returns the speculative threshold that has its state in the table of the aggregate {@code
   * task}, or -1.
   */
  static int findSharingTask(OlderSnapshots.Target target, int task) {
    return IntStream.range(0, target.getPlan().tasks().size())
        .filter(
            other ->
                other != task && target.isSpeculative(other) && !target.getTables(task).isEmpty())
        .filter(
            other ->
                target
                    .getTables(other)
                    .getLast()
                    .table()
                    .equals(target.getTables(task).getLast().table()))
        .findAny()
        .orElse(-1);
  }

  SlicedIo readOperator(int task) throws IOException {
    Component component = target.getPlan().tasks().get(task).component();
    if (Operators.isStateless(component)) {
      return SlicedIo.DONE;
    }
    int version = input.readInt();
    if (version != OPERATOR_VERSION) {
      throw new IOException(
          "the state of '"
              + component.getName()
              + "' has version "
              + version
              + "; expected "
              + OPERATOR_VERSION);
    }
    List<List<NamedTable>> tables =
        new ArrayList<>(
            target.getTables(task).stream()
                .filter(named -> LATER_TABLE_PREFIXES.stream().noneMatch(named.name()::startsWith))
                .map(List::of)
                .toList());
    int sharingTask = findSharingTask(target, task);
    if (sharingTask >= 0) {
      tables.add(List.of(target.getTables(sharingTask).getLast(), tables.removeLast().getFirst()));
    } else if (IntStream.range(0, target.getPlan().tasks().size())
        .anyMatch(owner -> findSharingTask(target, owner) == task)) {
      tables.removeLast();
    }
    SlicedIo state = SlicedIo.forEach(tables, sharers -> new TableReader(sharers).readTable());
    return component instanceof Component.Custom
        ? state.andThen(() -> SlicedIo.of(() -> readStringPool(task)))
        : state;
  }

  /** The pool is empty, so each string gets the code that it had. */
  private void readStringPool(int task) throws IOException {
    StringPool pool = target.getTables(task).getLast().layout().getStringPool();
    for (int count = input.readInt(); count > 0; count--) {
      pool.getOrAddCode(Codec.STRING.read(input));
    }
  }

  /** Reads one table, which holds the state of one component or of two. */
  private final class TableReader {
    private final PartitionTable table;
    private final List<Field> keyFields = new ArrayList<>();
    private final List<Codec<?>> codecs = new ArrayList<>();
    private final List<BlockRestorer> restorers = new ArrayList<>();
    private int wordCount = 1;
    private int flagWord;
    private int usedBitCount = StateLayout.FINISHED_FIELD.shift() + 1;
    private int firstKeyObject;
    private int remainingCount;

    TableReader(List<NamedTable> sharers) {
      table = sharers.getFirst().table();
      List<String> keyNames = table.getFields().stream().map(Field::name).toList();
      for (NamedTable sharer : sharers) {
        List<StateField> fields = new ArrayList<>();
        for (StateField field : sharer.layout().getFields()) {
          if (ADDED_FIELDS.stream().noneMatch(field.name()::contains)) {
            fields.add(
                field.equals(StateLayout.FINISHED_FIELD)
                    ? field
                    : allocateField(field, sharer.layout()));
          }
        }
        restorers.add(sharer.createRestorer(new NamedTable.Description(keyNames, fields, null)));
      }
      keyFields.addAll(table.getFields());
      Arrays.stream(table.getWindowColumns())
          .mapToObj(table.getFields()::get)
          .forEach(keyFields::remove);
      firstKeyObject = codecs.size();
      keyFields.stream()
          .filter(field -> field.type() == FieldType.STRING)
          .forEach(_ -> codecs.add(Codec.STRING));
    }

    /** A string's code is copied as it is, because the pool follows the tables. */
    private StateField allocateField(StateField field, StateLayout layout) {
      int size = field.size();
      if (field.kind() == StateField.Kind.OBJECT) {
        codecs.add(layout.getCodec(field));
        return new StateField(
            field.name(), field.kind(), codecs.size() - 1, 0, size, field.labels());
      }
      if (field.kind() == StateField.Kind.WORDS) {
        wordCount += size;
        return new StateField(field.name(), field.kind(), wordCount - size, 0, size, List.of());
      }
      if (usedBitCount + size > Long.SIZE) {
        flagWord = wordCount++;
        usedBitCount = 0;
      }
      usedBitCount += size;
      return new StateField(
          field.name(), StateField.Kind.BITS, flagWord, usedBitCount - size, size, List.of());
    }

    SlicedIo readTable() throws IOException {
      int storedWordCount = input.readInt();
      int storedObjectCount = input.readInt();
      if (storedWordCount != wordCount || storedObjectCount != firstKeyObject) {
        throw new IOException(
            "the snapshot has %d words and %d objects per partition; expected %d and %d"
                .formatted(storedWordCount, storedObjectCount, wordCount, firstKeyObject));
      }
      return SlicedIo.repeat(input.readInt(), this::readWindow);
    }

    private SlicedIo readWindow() throws IOException {
      Batch window = BatchCodec.decode(Batches.readBytes(input));
      remainingCount = input.readInt();
      input.readInt();
      input.readBoolean();
      return () -> {
        if (remainingCount > 0) {
          readBlock(window);
        }
        return remainingCount == 0;
      };
    }

    private void readBlock(Batch window) throws IOException {
      Batch words = BatchCodec.decode(Batches.readBytes(input));
      int rowCount = words.rowCount();
      List<@Nullable Object @Nullable []> objects = new ArrayList<>();
      codecs.forEach(_ -> objects.add(new Object[rowCount]));
      boolean hasObjects = input.readBoolean();
      for (int row = 0; hasObjects && row < rowCount; row++) {
        for (int index = 0; index < codecs.size(); index++) {
          Objects.requireNonNull(objects.get(index))[row] =
              input.readBoolean() ? codecs.get(index).read(input) : null;
        }
      }
      List<Column> state =
          words.columns().subList(words.columns().size() - wordCount, words.columns().size());
      StateBlock block =
          new StateBlock(decodeKeys(window, words, objects), new Batch(rowCount, state), objects);
      restorers.forEach(restorer -> restorer.restoreBlock(block));
      remainingCount -= rowCount;
    }

    /**
     * A key field has a word, another one for its null flag if it is optional, and an object if it
     * is a string.
     */
    private Batch decodeKeys(
        Batch window, Batch words, List<@Nullable Object @Nullable []> objects) {
      int rowCount = words.rowCount();
      Column[] columns = new Column[table.getFields().size()];
      int[] windowColumns = table.getWindowColumns();
      for (int index = 0; index < windowColumns.length; index++) {
        columns[windowColumns[index]] =
            window.getColumn(index).gather(new int[rowCount], 0, rowCount);
      }
      int word = 0;
      int object = firstKeyObject;
      for (Field field : keyFields) {
        ColumnBuilder column = new ColumnBuilder(field.type());
        for (int row = 0; row < rowCount; row++) {
          if (field.optional() && words.getColumn(word + 1).values()[row] != 0) {
            column.addNull();
          } else if (field.type() == FieldType.STRING) {
            column.addObject(Objects.requireNonNull(objects.get(object))[row]);
          } else {
            column.addLong(words.getColumn(word).values()[row]);
          }
        }
        columns[table.getFields().indexOf(field)] = column.build();
        word += field.optional() ? 2 : 1;
        object += field.type() == FieldType.STRING ? 1 : 0;
      }
      return Batch.of(rowCount, columns);
    }
  }
}
