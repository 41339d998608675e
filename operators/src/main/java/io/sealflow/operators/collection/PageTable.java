package io.sealflow.operators.collection;

import io.sealflow.api.Codec;
import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.operators.keyed.OperatorContext;
import io.sealflow.operators.row.Rows;
import io.sealflow.operators.state.PartitionTable;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The pages below the roots of one slot's collections. Each page is a partition of a table, so it
 * is cached, checkpointed, resharded and closed like any other state.
 */
public final class PageTable {
  public static final Codec<byte[]> PAGE_CODEC =
      new Codec<>() {
        @Override
        public void write(byte[] page, DataOutput output) throws IOException {
          output.writeInt(page.length);
          output.write(page);
        }

        @Override
        public byte[] read(DataInput input) throws IOException {
          byte[] page = new byte[input.readInt()];
          input.readFully(page);
          return page;
        }
      };

  private final PartitionTable table;
  private final int pageObject;

  /** Tables close in the order of their creation, so the table with the roots must exist. */
  public PageTable(OperatorContext context, String slotName) {
    StateLayout layout = new StateLayout();
    pageObject = layout.addObject("page", PAGE_CODEC);
    table =
        context.createTable(
            "pages of " + slotName, layout, null, Field.of("$page", FieldType.INT64));
  }

  /** Returns an existing page of the partition whose gate values are the one row of {@code key}. */
  public byte[] readPage(Batch key, long number) {
    if (table.find(appendNumber(key, number)).getObject(0, pageObject) instanceof byte[] page) {
      return page;
    }
    throw new IllegalStateException("page " + number + " of a collection is missing");
  }

  /** Deletes the page, if it exists, for a null {@code page}. */
  public void writePage(Batch key, long number, byte @Nullable [] page) {
    Slots slots = table.findOrInsert(appendNumber(key, number));
    if (page == null) {
      slots.removePartition(0);
    } else {
      slots.setObject(0, pageObject, page);
    }
  }

  /** Deletes all pages below {@code parent}. */
  public void deleteDescendants(Batch key, byte[] parent) {
    TreePage page = new TreePage(parent);
    for (int index = 0; page.getLevel() > 0 && index < page.getEntryCount(); index++) {
      if (page.getLevel() > 1) {
        deleteDescendants(key, readPage(key, page.getChildNumber(index)));
      }
      writePage(key, page.getChildNumber(index), null);
    }
  }

  private static Batch appendNumber(Batch key, long number) {
    return Rows.of(key)
        .appendColumn(() -> Column.of(FieldType.INT64, new long[] {number}))
        .toBatch();
  }
}
