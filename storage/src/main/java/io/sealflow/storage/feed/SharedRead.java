package io.sealflow.storage.feed;

import io.sealflow.protocol.feed.FeedMessages.Positions;
import java.util.List;

/**
 * Streams that are at the same offsets of some logs, whose next entries are read and evaluated
 * once.
 *
 * @param limits for each log of {@code start}, the offset at which the read stops
 */
record SharedRead(StreamGroup group, List<StreamCursor> cursors, Positions start, long[] limits) {}
