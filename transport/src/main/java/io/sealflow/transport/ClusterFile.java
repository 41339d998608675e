package io.sealflow.transport;

import io.sealflow.protocol.env.DurableFiles;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.snakeyaml.engine.v2.api.Dump;
import org.snakeyaml.engine.v2.api.DumpSettings;
import org.snakeyaml.engine.v2.api.Load;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;

/**
 * The YAML file that declares a cluster's nodes. Credentials are in the directory {@code
 * credentials} beside it.
 */
public record ClusterFile(Path path, List<NodeSpec> nodes, Map<String, String> settings) {
  public static final String DEFAULT_NAME = "cluster.yaml";

  /** If true, connections on loopback addresses are encrypted like all others. */
  public static final String ENCRYPT_LOOPBACK = "encrypt_loopback";

  /** The address that every node binds instead of its own {@code host}. */
  public static final String LISTEN_HOST = "listen_host";

  /** Reads a file, or the file {@link #DEFAULT_NAME} of a directory. */
  public static ClusterFile read(Path fileOrDirectory) {
    Path path =
        Files.isDirectory(fileOrDirectory)
            ? fileOrDirectory.resolve(DEFAULT_NAME)
            : fileOrDirectory;
    if (!Files.exists(path)) {
      throw new ClusterException(
          "the cluster file " + path + " does not exist; start a cluster or name its file");
    }
    try (InputStream input = Files.newInputStream(path)) {
      // The parser limits the expanded size instead of the number of aliases.
      LoadSettings settings =
          LoadSettings.builder().setMaxAliasesForCollections(Integer.MAX_VALUE).build();
      Object document = new Load(settings).loadFromInputStream(input);
      return ClusterFileParser.parse(path.toAbsolutePath(), document);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    } catch (YamlEngineException | IllegalArgumentException exception) {
      throw new IllegalArgumentException(path + ": " + exception.getMessage(), exception);
    }
  }

  public void write() {
    Map<String, Object> document = new LinkedHashMap<>();
    document.put("settings", new TreeMap<>(settings));
    document.put("nodes", nodes.stream().map(ClusterFile::describeNode).toList());
    try {
      String text = new Dump(DumpSettings.builder().setWidth(200).build()).dumpToString(document);
      DurableFiles.replaceFile(path, text.getBytes(StandardCharsets.UTF_8));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Returns the path of a credential, such as {@code node} or {@code admin}. */
  public Path getCredentialFile(String name) {
    return path.resolveSibling("credentials").resolve(name + ".pem");
  }

  public List<Integer> getNodeIds(NodeRole role) {
    return nodes.stream().filter(node -> node.roles().contains(role)).map(NodeSpec::id).toList();
  }

  /** Returns the workers that are not reserved for tables. */
  public int countStageWorkers() {
    return getNodeIds(NodeRole.WORKER).size() - getNodeIds(NodeRole.LOOKUP).size();
  }

  public String getListenHost(NodeSpec node) {
    return settings.getOrDefault(LISTEN_HOST, node.host());
  }

  boolean isLoopbackEncrypted() {
    return Boolean.parseBoolean(settings.get(ENCRYPT_LOOPBACK));
  }

  private static Map<String, Object> describeNode(NodeSpec node) {
    Map<String, Object> values = new LinkedHashMap<>();
    values.put("id", node.id());
    values.put("name", node.name());
    values.put("zone", node.zone());
    values.put("host", node.host());
    values.put("port", node.port());
    values.put("http_port", node.httpPort());
    values.put(
        "roles",
        node.roles().stream().sorted().map(role -> role.name().toLowerCase(Locale.ROOT)).toList());
    if (!node.process().equals(node.name())) {
      values.put("process", node.process());
    }
    return values;
  }
}
