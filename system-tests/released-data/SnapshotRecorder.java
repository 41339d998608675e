import io.sealflow.controller.store.MetadataStateMachine;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.stream.Stream;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.util.SizeInBytes;

/**
 * Records the state of a Raft snapshot with seal steps, for ReleasedSnapshotTest. Run it as a source
 * file on the jars of a release, with that release's directory as its argument. It applies the Raft
 * log in crashed.zip, and writes the file raft-state.
 */
final class SnapshotRecorder {
  public static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[0]);
    Path segment = Files.createTempDirectory("raft").resolve("log_inprogress_2");
    try (FileSystem files = FileSystems.newFileSystem(directory.resolve("crashed.zip"));
        Stream<Path> paths = Files.walk(files.getPath("data/node-1/raft"))) {
      Path source = paths.filter(path -> path.endsWith("log_inprogress_2")).findAny().orElseThrow();
      Files.copy(source, segment, StandardCopyOption.REPLACE_EXISTING);
    }

    MetadataStateMachine state = new MetadataStateMachine();
    LogSegment.readSegmentFile(
        segment.toFile(),
        LogSegmentPath.matchLogSegment(segment).getStartEnd(),
        SizeInBytes.valueOf("64MB"),
        CorruptionPolicy.EXCEPTION,
        null,
        entry -> {
          byte[] command = entry.getStateMachineLogEntry().getLogData().toByteArray();
          if (command.length > 0) {
            state.applyCommand(command);
          }
        });
    Files.write(directory.resolve("raft-state"), state.createSnapshot());
    Files.delete(segment);
    Files.delete(segment.getParent());
  }
}
