package io.sealflow.cli;

import picocli.CommandLine.Command;

/** The parent of the commands that operate a cluster's nodes. */
@Command(
    name = "cluster",
    description = "Starts, inspects and stops the nodes of a cluster.",
    subcommands = {
      ClusterStartCommand.class,
      ClusterStatusCommand.class,
      ClusterUrlCommand.class,
      ClusterBackupCommand.class,
      ClusterDrainCommand.class,
      ClusterUpgradeCommand.class,
      ClusterAcceptLossCommand.class,
      ClusterAcceptCursorsCommand.class,
      ClusterSkipRecordCommand.class,
      ClusterStopCommand.class
    })
final class ClusterCommand {}
