package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DataDirectoryTest {
  private static final String CHECKSUM_LINE = "checksum=08285c5d\n";
  private static final String IDENTITY = "format=6\ncluster=abc\nnode=1\n" + CHECKSUM_LINE;

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "1, abc, 1, has an unknown format",
    "2, abc, 1, has an unknown format",
    "1, def, 1, has an unknown format",
    "3, def, 1, belongs to another cluster or node",
    "99, abc, 1, has an unknown format",
    "6, def, 1, belongs to another cluster or node",
    "6, abc, 2, belongs to another cluster or node"
  })
  void refusesAForeignDirectoryUnchanged(int format, String clusterId, int nodeId, String reason)
      throws IOException {
    String identity = "format=%d\ncluster=%s\nnode=%d\n".formatted(format, clusterId, nodeId);
    Files.writeString(directory.resolve("identity"), identity);

    assertThatThrownBy(() -> new DataDirectory(directory).claim("abc", 1))
        .hasMessageContaining(reason);
    assertThat(directory.toFile().list()).containsExactly("identity");
    assertThat(directory.resolve("identity")).hasContent(identity);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "format=3\ncluster=abc\nnode=1\n",
        "format=4\ncluster=abc\nnode=1\n",
        "format=5\ncluster=abc\nnode=1\nchecksum=1f36da6a\n"
      })
  void releasedDirectoryGetsAVersionThatItsReleaseRefuses(String identity) throws IOException {
    Files.writeString(directory.resolve("identity"), identity);

    new DataDirectory(directory).claim("abc", 1);

    assertThat(directory.resolve("identity")).hasContent(IDENTITY);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "\0\0\0",
        "xormat=6\ncluster=abc\nnode=1\n",
        "format=1\ncluster=abc\nnode=1\n",
        "format=6\ncluster=abb\nnode=1\n",
        "format=6\ncluster=abc\nnode=3\n",
        "format=6\ncluster=aéc\nnode=1\n",
        "format=8\ncluster=abc\nnode=1\n" + CHECKSUM_LINE,
        "format=7\ncluster=xyz\nnode=2\n" + CHECKSUM_LINE,
        "format=6\ncluster=abc\nnode=1\nchecksum=00000000\n",
        "format=6\nclu"
      })
  void repairsADamagedIdentityOfItsOwn(String damaged) throws IOException {
    Files.createFile(directory.resolve("owner-abc-1"));
    Files.writeString(directory.resolve("identity"), damaged, StandardCharsets.ISO_8859_1);

    new DataDirectory(directory).claim("abc", 1);

    assertThat(directory.resolve("identity")).hasContent(IDENTITY);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "format=8\ncluster=abc\nnode=1\n",
        "format=x\ncluster=abc\nnode=1\n",
        "xormat=3\ncluster=abc\nnode=1\n",
        "format=4\ncluster=abb\nnode=1\n",
        "format=4\ncluster=abc\nnodé=1\n"
      })
  void repairsOneWrongByteInTheIdentityOfAnEarlierRelease(String damaged) throws IOException {
    Files.writeString(directory.resolve("identity"), damaged, StandardCharsets.ISO_8859_1);

    new DataDirectory(directory).claim("abc", 1);

    assertThat(directory.resolve("identity")).hasContent(IDENTITY);
  }

  @ParameterizedTest
  @CsvSource({
    "journal, format=8;cluster=abc;node=1;checksum=4e46bf5b;",
    "owner-abc-1, format=8;cluster=abc;node=1;checksum=4e46bf5b;",
    "owner-abc-1, format=6;cluster=abc;node=2;checksum=3ccff4c4;",
    "journal, format=4;cluster=abc;node=x;",
    "journal, xormat=7;cluster=abc;node=1;",
    "owner-def-1, damaged",
    "owner-abc-2, damaged",
    "journal, damaged",
    "owner-abc-2, format=6;cluster=abc;node=1;",
    "owner-abc-1, format=8;cluster=abc;node=1;",
    "owner-abc-1, format=4;cluster=abc;node=2;"
  })
  void refusesAnIdentityThatMayBeForeignUnchanged(String otherFileName, String lines)
      throws IOException {
    String identity = lines.replace(';', '\n');
    Files.createFile(directory.resolve(otherFileName));
    Files.writeString(directory.resolve("identity"), identity);

    assertThatThrownBy(() -> new DataDirectory(directory).claim("abc", 1))
        .hasMessageContaining("is expected");
    assertThat(directory.toFile().list()).containsExactlyInAnyOrder("identity", otherFileName);
    assertThat(directory.resolve("identity")).hasContent(identity);
  }

  @Test
  void corruptLockFileBelongsToNoProcess() throws IOException {
    Files.write(directory.resolve("lock"), new byte[] {(byte) 0xB1, '7'});
    Files.write(directory.resolve("ready"), new byte[] {(byte) 0xB1, '7'});

    assertThat(new DataDirectory(directory).findProcess()).isEmpty();
    assertThat(new DataDirectory(directory).isReady(17)).isFalse();
  }

  @Test
  void createsADirectoryThatOnlyItsOwnerCanRead() throws IOException {
    Path path = directory.resolve("data/node");
    new DataDirectory(path).claim("abc", 1);

    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
        .isEqualTo("rwx------");
    assertThat(path.resolve("owner-abc-1")).isEmptyFile();
    assertThat(path.resolve("identity")).hasContent(IDENTITY);
  }
}
