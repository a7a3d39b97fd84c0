package dev.tutti.cli.snapshot;

import dev.tutti.cli.admin.AdminCommand;
import dev.tutti.cli.support.CommandException;
import dev.tutti.replication.snapshot.SnapshotProtocol.Catalog;
import dev.tutti.replication.snapshot.SnapshotProtocol.Keyspace;
import dev.tutti.server.api.ClusterStatus;
import dev.tutti.server.api.MemberStatus;
import java.util.Comparator;
import java.util.List;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that makes the nodes move data between themselves and a snapshot's directory or bucket. */
abstract class TransferCommand extends AdminCommand {
    @Mixin
    LocationOptions directory = new LocationOptions();

    @Option(names = "--keyspace", split = ",", paramLabel = "NAME", description = "Only these keyspaces.")
    List<String> keyspaceNames = List.of();

    final Catalog selectKeyspaces(Catalog catalog) {
        List<String> knownNames =
                catalog.keyspaces().stream().map(Keyspace::name).toList();
        if (!knownNames.containsAll(keyspaceNames)) {
            throw new CommandException("--keyspace=" + keyspaceNames + " must be among " + knownNames);
        }
        List<String> names = keyspaceNames.isEmpty() ? knownNames : keyspaceNames;
        return new Catalog(
                catalog.tables().stream()
                        .filter(table -> names.contains(table.keyspace()))
                        .toList(),
                catalog.keyspaces().stream()
                        .filter(keyspace -> names.contains(keyspace.name()))
                        .toList(),
                catalog.roles());
    }

    /** Returns the addresses of the nodes that can plan a snapshot or run a restore: all that are up, --host first. */
    static List<String> listCoordinators(ClusterStatus status) {
        return status.nodes().stream()
                .filter(node -> node.isUp() || node.address().equals(status.reportingAddress()))
                .map(MemberStatus::address)
                .sorted(Comparator.comparing(address -> !address.equals(status.reportingAddress())))
                .toList();
    }
}
