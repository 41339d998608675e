package io.sealflow.operators.state;

import io.sealflow.protocol.batch.Batch;
import io.sealflow.store.HashRange;
import java.util.List;
import java.util.function.Function;

/**
 * How the partitions of a table are divided among shards.
 *
 * @param fields some of the table's key fields
 * @param hasher returns the shard hash of each row of a batch of {@code fields}
 * @param hashes those of this shard
 */
public record ShardKey(List<String> fields, Function<Batch, long[]> hasher, HashRange hashes) {}
