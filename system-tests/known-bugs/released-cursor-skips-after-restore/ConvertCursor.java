import io.sealflow.protocol.metadata.HistoryPosition;
import io.sealflow.protocol.wire.RecordCodec;
import java.util.Base64;
import java.util.List;
import java.util.zip.CRC32C;

/** Prints a cursor as release 0.1.0 would have. Arguments: cluster directory, cursor. */
public class ConvertCursor {
  public record LogCursor(long offset, int rowCount, long suffixLength, long suffixChecksum) {}

  public record Current(int version, long sinkId, HistoryPosition history, int pipelineVersion, List<LogCursor> logs, long checksum) {}

  public record Released(int version, long sinkId, long[] offsets, int[] rowCounts, long checksum) {}

  public static void main(String[] arguments) {
    Current cursor = RecordCodec.of(Current.class).decode(Base64.getUrlDecoder().decode(arguments[1]));
    long[] offsets = cursor.logs.stream().mapToLong(LogCursor::offset).toArray();
    int[] rowCounts = cursor.logs.stream().mapToInt(LogCursor::rowCount).toArray();
    RecordCodec<Released> codec = RecordCodec.of(Released.class);
    CRC32C checksum = new CRC32C();
    checksum.update(codec.encode(new Released(1, cursor.sinkId, offsets, rowCounts, 0)));
    byte[] bytes = codec.encode(new Released(1, cursor.sinkId, offsets, rowCounts, checksum.getValue()));
    System.out.println(Base64.getUrlEncoder().withoutPadding().encodeToString(bytes));
  }
}
