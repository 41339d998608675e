package io.sealflow.operators.state;

import io.sealflow.protocol.batch.Batch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Some partitions of a snapshot. The positions in {@code words} and {@code objects} are those of
 * the stored {@link StateField}s.
 *
 * @param keys the columns of {@link PartitionTable#getFields}
 * @param words a column for each word
 * @param objects for each object the value of each row, or null if all are null
 */
public record StateBlock(Batch keys, Batch words, List<@Nullable Object @Nullable []> objects) {}
