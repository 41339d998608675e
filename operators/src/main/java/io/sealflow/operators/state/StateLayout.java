package io.sealflow.operators.state;

import io.sealflow.api.Codec;
import io.sealflow.api.Field;
import io.sealflow.protocol.batch.Batch;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Allocates the named words, flags and objects of one component in the slots of a table. Word 0 is
 * a header that holds the slot's status and the first flags. Everything is initially zero or null.
 */
public final class StateLayout {
  static final long LIVE = 1;

  /** The partition's final output has been emitted, and its state is retained for readers. */
  static final long FINISHED = 4;

  public static final StateField FINISHED_FIELD =
      new StateField(
          "$finished", StateField.Kind.BITS, 0, Long.numberOfTrailingZeros(FINISHED), 1, List.of());

  /** For numbers that few partitions need, and that therefore get no word. */
  public static final Codec<Long> LONG_CODEC =
      new Codec<>() {
        @Override
        public void write(Long value, DataOutput output) throws IOException {
          output.writeLong(value);
        }

        @Override
        public Long read(DataInput input) throws IOException {
          return input.readLong();
        }
      };

  /** The used part of a slot, of all components that share it. */
  private static final class Allocation {
    final List<Codec<?>> codecs = new ArrayList<>();
    int wordCount = 1;
    int flagWord;
    int usedBitCount = FINISHED_FIELD.shift() + 1;
  }

  private final Allocation allocation;
  private final Map<String, StateField> fields =
      new LinkedHashMap<>(Map.of(FINISHED_FIELD.name(), FINISHED_FIELD));
  private final Map<String, List<Field>> rowListColumns = new HashMap<>();
  private final Map<String, PooledString> pooledStrings = new HashMap<>();
  private final Set<String> flagsSetIfMissing = new HashSet<>();
  private final StringPool stringPool = new StringPool();
  private @Nullable Flag presenceFlag;
  private boolean hasUserCodec;
  private @Nullable Merger merger;

  /** Adds the state of one partition to that of another, which has the key {@code targetKey}. */
  public interface Merger {
    void mergePartition(Slots target, Slots source, Batch targetKey);
  }

  /** One bit of the word at {@code word}. */
  public record Flag(int word, long mask) {
    public boolean isSet(long[] words, int offset) {
      return (words[offset + word] & mask) != 0;
    }

    /** Writes -1 to {@code masks} for each of {@code words} that has the flag, and 0 for others. */
    void computeMasks(long[] words, long[] masks, int count) {
      int shift = Long.numberOfLeadingZeros(mask);
      for (int row = 0; row < count; row++) {
        masks[row] = (words[row] << shift) >> (Long.SIZE - 1);
      }
    }

    /** Sets the flag in the first partition of {@code target} if that of {@code source} has it. */
    public void mergeFlag(Slots target, Slots source) {
      if (isSet(source.getWords(0), source.getOffset(0))) {
        target.setFlag(this);
      }
    }

    /** Sets the flag and returns whether it was clear. */
    public boolean setIfClear(long[] words, int offset) {
      long previous = words[offset + word];
      words[offset + word] = previous | mask;
      return (previous & mask) == 0;
    }
  }

  /** The bits {@code mask} of the word at {@code word}, which start at {@code shift}. */
  public record BitField(int word, int shift, long mask) {
    public long getValue(long containingWord) {
      return (containingWord & mask) >>> shift;
    }

    public long withValue(long containingWord, long value) {
      return (containingWord & ~mask) | (value << shift);
    }
  }

  /** A string that is a {@code code} of the {@link StringPool}, or else the {@code object}. */
  public record PooledString(BitField code, int object) {}

  public StateLayout() {
    this(new Allocation());
  }

  private StateLayout(Allocation allocation) {
    this.allocation = allocation;
  }

  /** Returns the layout of another component in the same slots. */
  public StateLayout createSharingLayout() {
    return new StateLayout(allocation);
  }

  /** Returns the offset of the first of {@code count} new words. */
  public int addWords(String name, int count) {
    int word = allocation.wordCount;
    addField(new StateField(name, StateField.Kind.WORDS, word, 0, count, List.of()));
    allocation.wordCount += count;
    return word;
  }

  /** Returns the offset of a new word. */
  public int addWord(String name) {
    return addWords(name, 1);
  }

  public Flag addFlag(String name) {
    BitField bit = addBitField(name, 1);
    return new Flag(bit.word(), bit.mask());
  }

  /** Adds a flag that is set in the partitions of a snapshot that has no such field. */
  public Flag addFlagSetIfMissing(String name) {
    flagsSetIfMissing.add(name);
    return addFlag(name);
  }

  /**
   * Adds the flag that marks the slots of a shared table in which this component has a partition.
   */
  public Flag addPresenceFlag() {
    BitField bit = allocateBits(1);
    presenceFlag = new Flag(bit.word(), bit.mask());
    return presenceFlag;
  }

  /** Declares that this component has a partition only in the slots that have {@code flag}. */
  public void setPresenceFlag(Flag flag) {
    presenceFlag = flag;
  }

  /** Returns a new field of {@code bitCount} bits, from 1 to 63. */
  public BitField addBitField(String name, int bitCount) {
    return addBits(name, StateField.Kind.BITS, bitCount);
  }

  /** Returns the index of a new object. */
  public int addObject(String name, Codec<?> codec) {
    return addObject(name, codec, List.of());
  }

  private int addObject(String name, Codec<?> codec, List<String> labels) {
    int index = allocation.codecs.size();
    addField(new StateField(name, StateField.Kind.OBJECT, index, 0, 1, labels));
    allocation.codecs.add(codec);
    return index;
  }

  /** Returns the index of a new object that is a {@link RowList} with {@code columns}. */
  public int addRowList(String name, List<Field> columns) {
    rowListColumns.put(name, columns);
    return addObject(name, RowList.CODEC, columns.stream().map(Field::name).toList());
  }

  public PooledString addPooledString(String name) {
    int object = addObject(name, Codec.STRING);
    String codeName = StateField.INTERNAL_PREFIX + "code of " + name;
    PooledString string =
        new PooledString(
            addBits(codeName, StateField.Kind.STRING_CODE, StringPool.CODE_BITS), object);
    pooledStrings.put(codeName, string);
    return string;
  }

  /** Declares that a codec of an object is the code of a custom component. */
  public void declareUserCodec() {
    hasUserCodec = true;
  }

  public void setMerger(Merger newMerger) {
    merger = newMerger;
  }

  @Nullable Merger getMerger() {
    return merger;
  }

  public boolean hasUserCodec() {
    return hasUserCodec;
  }

  public int getWordCount() {
    return allocation.wordCount;
  }

  public int getObjectCount() {
    return allocation.codecs.size();
  }

  public StringPool getStringPool() {
    return stringPool;
  }

  /** Returns this component's fields in the order of their declaration. */
  public List<StateField> getFields() {
    return List.copyOf(fields.values());
  }

  /** Returns null if the component has a partition in every slot. */
  public @Nullable Flag getPresenceFlag() {
    return presenceFlag;
  }

  @SuppressWarnings("unchecked") // Each object is stored by the code that declared its codec.
  public Codec<Object> getCodec(StateField object) {
    return (Codec<Object>) allocation.codecs.get(object.index());
  }

  /** Returns the codec of each object of a slot, also of the components that share it. */
  @SuppressWarnings("unchecked") // As in getCodec.
  List<Codec<Object>> getCodecs() {
    return allocation.codecs.stream().map(codec -> (Codec<Object>) codec).toList();
  }

  @Nullable StateField findField(String name) {
    return fields.get(name);
  }

  boolean isSetIfMissing(StateField flag) {
    return flagsSetIfMissing.contains(flag.name());
  }

  List<Field> getColumns(StateField rowList) {
    return Objects.requireNonNull(rowListColumns.get(rowList.name()));
  }

  PooledString getPooledString(StateField code) {
    return Objects.requireNonNull(pooledStrings.get(code.name()));
  }

  private BitField addBits(String name, StateField.Kind kind, int bitCount) {
    BitField bits = allocateBits(bitCount);
    addField(new StateField(name, kind, bits.word(), bits.shift(), bitCount, List.of()));
    return bits;
  }

  private BitField allocateBits(int bitCount) {
    if (allocation.usedBitCount + bitCount > Long.SIZE) {
      allocation.flagWord = allocation.wordCount++;
      allocation.usedBitCount = 0;
    }
    int shift = allocation.usedBitCount;
    allocation.usedBitCount += bitCount;
    return new BitField(allocation.flagWord, shift, ((1L << bitCount) - 1) << shift);
  }

  private void addField(StateField field) {
    if (fields.putIfAbsent(field.name(), field) != null) {
      throw new IllegalArgumentException(
          "the state field '" + field.name() + "' is declared twice");
    }
  }
}
