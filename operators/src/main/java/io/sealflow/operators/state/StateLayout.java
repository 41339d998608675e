package io.sealflow.operators.state;

import io.sealflow.api.Codec;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Allocates the words, flags and objects of a partition's state. Word 0 is a header that holds the
 * slot's status and the first flags. Everything is initially zero or null.
 */
public final class StateLayout {
  static final long LIVE = 1;
  static final long TOMBSTONE = 2;

  /** The partition's final output has been emitted, and its state is retained for readers. */
  static final long FINISHED = 4;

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

  private final List<Codec<?>> codecs = new ArrayList<>();
  private int wordCount = 1;
  private int flagWord;
  private int usedBitCount = Long.numberOfTrailingZeros(FINISHED) + 1;

  /** One bit of the word at {@code word}. */
  public record Flag(int word, long mask) {
    public boolean isSet(long[] words, int offset) {
      return (words[offset + word] & mask) != 0;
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

  /** Returns the offset of the first of {@code count} new words. */
  public int addWords(int count) {
    wordCount += count;
    return wordCount - count;
  }

  /** Returns the offset of a new word. */
  public int addWord() {
    return addWords(1);
  }

  public Flag addFlag() {
    BitField bit = addBitField(1);
    return new Flag(bit.word(), bit.mask());
  }

  /** Returns a new field of {@code bitCount} bits, from 1 to 63. */
  public BitField addBitField(int bitCount) {
    if (usedBitCount + bitCount > Long.SIZE) {
      flagWord = addWord();
      usedBitCount = 0;
    }
    usedBitCount += bitCount;
    int shift = usedBitCount - bitCount;
    return new BitField(flagWord, shift, ((1L << bitCount) - 1) << shift);
  }

  /** Returns the index of a new object. */
  public int addObject(Codec<?> codec) {
    codecs.add(codec);
    return codecs.size() - 1;
  }

  public int getWordCount() {
    return wordCount;
  }

  public int getObjectCount() {
    return codecs.size();
  }

  List<Codec<?>> getCodecs() {
    return List.copyOf(codecs);
  }
}
