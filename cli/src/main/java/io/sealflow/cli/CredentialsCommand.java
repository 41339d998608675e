package io.sealflow.cli;

import io.sealflow.node.security.CertificateAuthority;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.transport.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The command {@code sealflow credentials}. */
@Command(
    name = "credentials",
    description = "Creates a cluster's certificate authority and its credentials.",
    subcommands = {CredentialsRevokeCommand.class, CredentialsRotateCommand.class})
@SuppressWarnings("NullAway.Init")
final class CredentialsCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ClusterOptions clusterOptions;

  @Option(
      names = "--role",
      description = "Also issue a credential: node, admin, producer or consumer.")
  private Principal.@Nullable Role role;

  @Option(
      names = "--name",
      description =
          "The holder, who owns its subscriptions; for a consumer, a new one by default. For a producer: SOURCE/PRODUCER, SOURCE/* or * (required).")
  private @Nullable String name;

  @Option(
      names = "--sink",
      paramLabel = "NAME",
      split = ",",
      description = "For a consumer: read only these sinks, and neither status nor metrics.")
  private List<String> sinks = List.of();

  @Option(names = "--output", paramLabel = "FILE", description = "Default: credentials/ROLE.pem.")
  private @Nullable Path outputFile;

  @Option(
      names = "--valid-for",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "When the credential expires, such as 90d. Default: 3650d.")
  // A compile-time constant keeps CertificateAuthority and its signed jars out of the AOT cache.
  private Duration validity = Duration.ofDays(CertificateAuthority.VALIDITY_DAYS);

  @Override
  public Integer call() throws IOException {
    if (role == Principal.Role.PRODUCER && (name == null || !name.matches("\\*|[^/]+/.+"))) {
      throw new CommandException(
          ExitStatus.USAGE, "a producer needs --name SOURCE/PRODUCER, 'SOURCE/*' or '*'");
    }
    if (!sinks.isEmpty() && (role != Principal.Role.CONSUMER || sinks.contains(""))) {
      throw new CommandException(
          ExitStatus.USAGE, "--sink needs --role consumer and a sink's name");
    }
    ClusterFile cluster = ClusterFile.read(clusterOptions.getClusterPath());
    CertificateAuthority.createClusterCredentials(cluster);
    if (role == null) {
      spec.commandLine().getOut().println(cluster.getCredentialFile("admin"));
      return ExitStatus.SUCCESS;
    }
    String roleName = role.name().toLowerCase(Locale.ROOT);
    Path file = outputFile != null ? outputFile : cluster.getCredentialFile(roleName);
    if (Files.exists(file)) {
      throw new CommandException(
          ExitStatus.INVALID_INPUT, file + " already exists; choose another file with --output");
    }
    String holderName = name != null ? name : createDefaultName(roleName);
    CertificateAuthority.issueCredential(
        cluster,
        new Principal(role, holderName, List.copyOf(sinks)),
        validity,
        ClusterRevocations.fetchForIssuer(cluster),
        file);
    spec.commandLine().getOut().println(file);
    if (name == null && role == Principal.Role.CONSUMER) {
      spec.commandLine()
          .getErr()
          .printf("To keep its subscriptions, renew this credential with --name %s%n", holderName);
    }
    return ExitStatus.SUCCESS;
  }

  /** Consumers of one name can delete each other's subscriptions, so each gets its own. */
  private String createDefaultName(String roleName) {
    return role == Principal.Role.CONSUMER ? roleName + "-" + UUID.randomUUID() : roleName;
  }
}
