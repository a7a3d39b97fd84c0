package dev.tutti.cli.admin;

import dev.tutti.cli.support.CommandException;
import dev.tutti.cluster.metadata.NodeState;
import dev.tutti.server.api.AdminClient;
import dev.tutti.server.api.AdminEndpoint;
import dev.tutti.server.api.AdminException;
import dev.tutti.server.api.ClusterStatus;
import dev.tutti.server.api.MemberStatus;
import dev.tutti.server.api.Placement;
import dev.tutti.server.config.NodeOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs the operator's restart command for each node, while every range keeps its quorum. */
@Command(
        name = "rolling-restart",
        description = {
            "Drain and restart every node in turn, while every range keeps its quorum.",
            "Example: tutti rolling-restart -- ssh {} sudo systemctl restart tutti"
        })
public final class RollingRestartCommand extends AdminCommand {
    private static final String ADDRESS_PLACEHOLDER = "{}";
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    @Option(names = "--by-rack", description = "Restart all nodes of a rack at once.")
    boolean groupsByRack;

    @Option(names = "--resume-from", paramLabel = "NODE", description = "Skip the steps before that of this node.")
    @Nullable
    String firstHost;

    @Option(
            names = "--ignore-keyspace",
            paramLabel = "KEYSPACE",
            description = "Let this keyspace, such as one with a single copy, lose its quorum. Repeatable.")
    List<String> ignoredKeyspaces = List.of();

    @Option(
            names = "--timeout",
            defaultValue = "30m",
            paramLabel = "DURATION",
            description = "The limit of each wait, and of COMMAND (default: ${DEFAULT-VALUE}).")
    Duration timeout = Duration.ZERO;

    @Option(
            names = "--pause",
            defaultValue = "10s",
            paramLabel = "DURATION",
            description = "The time between steps, in which drivers return (default: ${DEFAULT-VALUE}).")
    Duration pause = Duration.ZERO;

    @Option(names = "--dry-run", description = "List the steps, and whether each could start now.")
    boolean isDryRun;

    @Parameters(
            paramLabel = "COMMAND",
            arity = "1..*",
            description = "After --, the program that restarts a node, and its arguments. {} is the node's address.")
    List<String> command = List.of();

    /** The members of the latest status, any of which can supply the next. */
    private List<MemberStatus> members = List.of();

    /** The members whose steps have ended or were skipped. */
    private final Set<UUID> finishedHostIds = new HashSet<>();

    @Override
    protected void run(AdminClient client, PrintWriter output) throws IOException, InterruptedException {
        if (command.stream().noneMatch(argument -> argument.contains(ADDRESS_PLACEHOLDER))) {
            throw new CommandException(
                    "COMMAND must contain " + ADDRESS_PLACEHOLDER + ", which stands for the node's address");
        }
        members = client.call(AdminEndpoint.STATUS).nodes();
        int stepCount = skipSteps();
        boolean isFirstStep = true;
        // Members may join and leave during the run.
        for (List<List<String>> steps = planSteps(); !steps.isEmpty(); steps = planSteps()) {
            List<String> addresses = steps.getFirst();
            List<UUID> hostIds = listHostIds(addresses);
            output.printf("Step %d of %d: %s%n", stepCount + 1, stepCount + steps.size(), String.join(", ", addresses));
            if (isDryRun) {
                output.println("  " + findObstacle(client, addresses).orElse("could start now"));
            } else {
                Thread.sleep(isFirstStep ? Duration.ZERO : pause);
                runStep(hostIds, output);
            }
            finishedHostIds.addAll(hostIds);
            stepCount++;
            isFirstStep = false;
        }
        if (!isDryRun) {
            output.println("All nodes have restarted.");
        }
    }

    /** Returns the remaining steps. The order depends only on racks and addresses, so that a later run can resume it. */
    private List<List<String>> planSteps() {
        return List.copyOf(streamMembers()
                .filter(node -> !finishedHostIds.contains(node.hostId()))
                .sorted(Comparator.comparing(MemberStatus::rack).thenComparing(MemberStatus::address))
                .collect(Collectors.groupingBy(
                        node -> groupsByRack ? node.rack() : node.address(),
                        LinkedHashMap::new,
                        Collectors.mapping(MemberStatus::address, Collectors.toList())))
                .values());
    }

    /** A node that is being removed was declared stopped for good, so COMMAND must not start it. */
    private Stream<MemberStatus> streamMembers() {
        return members.stream().filter(node -> !node.membership().equals(NodeState.REMOVING.name()));
    }

    private List<UUID> listHostIds(List<String> addresses) {
        return streamMembers()
                .filter(node -> addresses.contains(node.address()))
                .map(MemberStatus::hostId)
                .toList();
    }

    private List<MemberStatus> listMembers(List<UUID> hostIds) {
        return streamMembers().filter(node -> hostIds.contains(node.hostId())).toList();
    }

    private List<String> listAddresses(List<UUID> hostIds) {
        return listMembers(hostIds).stream().map(MemberStatus::address).toList();
    }

    /** Marks the steps before that of --resume-from as finished, and returns their count. */
    private int skipSteps() {
        if (firstHost == null) {
            return 0;
        }
        String address = NodeOptions.resolveAddress("--resume-from", firstHost);
        List<List<String>> steps = planSteps();
        List<List<String>> skipped =
                steps.stream().takeWhile(step -> !step.contains(address)).toList();
        if (skipped.size() == steps.size()) {
            throw new CommandException(
                    "--resume-from=" + address + " is not a member; --dry-run lists the present steps");
        }
        skipped.forEach(step -> finishedHostIds.addAll(listHostIds(step)));
        return skipped.size();
    }

    private void runStep(List<UUID> hostIds, PrintWriter output) throws IOException, InterruptedException {
        try {
            restartNodes(hostIds, output);
        } catch (CommandException e) {
            String resumption = planSteps().stream()
                    .findFirst()
                    .map(step -> "\nTo continue, fix the cause and add --resume-from " + step.getFirst())
                    .orElse("");
            throw new CommandException(e.getMessage() + resumption, e);
        }
    }

    private void restartNodes(List<UUID> hostIds, PrintWriter output) throws IOException, InterruptedException {
        var agreeingAddresses = new HashSet<String>();
        waitUntilClear(
                client -> findObstacle(client, listAddresses(hostIds))
                        .or(() -> findSilentNode(hostIds))
                        .or(() -> findObstacleOfAnyObserver(listAddresses(hostIds), agreeingAddresses)),
                output);
        // A node that is down, as after a failed step, needs only the command.
        List<String> runningAddresses = listMembers(hostIds).stream()
                .filter(node -> node.report() != null)
                .map(MemberStatus::address)
                .toList();
        output.println("  draining");
        callNodes(runningAddresses, client -> client.call(AdminEndpoint.DRAIN, new AdminEndpoint.Empty(), timeout));
        // Another node may have failed during the drain.
        try {
            waitUntilClear(client -> findObstacle(client, listAddresses(hostIds)), output);
        } catch (CommandException e) {
            throw runningAddresses.isEmpty()
                    ? e
                    : new CommandException(
                            e.getMessage() + "\n" + String.join(", ", runningAddresses)
                                    + " stays drained, and serves no clients until it is restarted",
                            e);
        }
        output.println("  running the command");
        long commandStartNanos = System.nanoTime();
        callNodes(listAddresses(hostIds), client -> runCommand(client.getHost()));
        waitUntilClear(client -> findAbsence(client, hostIds, commandStartNanos), output);
    }

    private Optional<String> findSilentNode(List<UUID> hostIds) {
        return listMembers(hostIds).stream()
                .filter(node -> node.isUp() && node.report() == null)
                .findFirst()
                .map(node -> node.address() + " is up, but does not report, so it cannot be drained");
    }

    /**
     * Each node that stays must reach the quorums itself, and only its own status shows its broken links.
     *
     * @param agreeingAddresses the nodes that have found no obstacle, and are not asked again
     */
    private Optional<String> findObstacleOfAnyObserver(List<String> addresses, Set<String> agreeingAddresses) {
        for (MemberStatus observer : members) {
            if (!RestartSafety.isIntact(observer)
                    || addresses.contains(observer.address())
                    || agreeingAddresses.contains(observer.address())) {
                continue;
            }
            try (AdminClient client = createClient(observer.address())) {
                Optional<String> obstacle = findObstacle(client, client.call(AdminEndpoint.STATUS), addresses);
                if (obstacle.isPresent()) {
                    return Optional.of("as seen by " + observer.address() + ", " + obstacle.get());
                }
                agreeingAddresses.add(observer.address());
            } catch (AdminException e) {
                return Optional.of(observer.address() + " does not report its status: " + e.getMessage());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return Optional.empty();
    }

    private Optional<String> findObstacle(AdminClient client, List<String> addresses) {
        return findObstacle(client, fetchStatus(client), addresses);
    }

    private Optional<String> findObstacle(AdminClient client, ClusterStatus status, List<String> addresses) {
        var placements = new TreeMap<String, Placement>();
        status.keyspaces().stream()
                .map(ClusterStatus.Availability::keyspace)
                .filter(keyspace -> !ignoredKeyspaces.contains(keyspace))
                .forEach(keyspace -> placements.put(
                        keyspace, client.call(AdminEndpoint.PLACEMENT, new Placement.Request(keyspace))));
        return new RestartSafety(status, placements).findObstacle(addresses);
    }

    private Optional<String> findAbsence(AdminClient client, List<UUID> hostIds, long commandStartNanos) {
        fetchStatus(client);
        long maxUptimeSeconds = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - commandStartNanos);
        return listMembers(hostIds).stream()
                .filter(node -> !RestartSafety.isIntact(node)
                        || Objects.requireNonNull(node.report()).uptimeSeconds() > maxUptimeSeconds)
                .findFirst()
                .map(node -> node.address() + " has not restarted and caught up");
    }

    private ClusterStatus fetchStatus(AdminClient client) {
        ClusterStatus status = client.call(AdminEndpoint.STATUS);
        members = status.nodes();
        return status;
    }

    /** Prints each new obstacle that {@code check} finds, and returns once there is none. */
    private void waitUntilClear(Function<AdminClient, Optional<String>> check, PrintWriter output)
            throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        String previousObstacle = "";
        for (Optional<String> obstacle = askAnyMember(check); obstacle.isPresent(); obstacle = askAnyMember(check)) {
            if (System.nanoTime() - startNanos > timeout.toNanos()) {
                throw new CommandException("after --timeout=" + timeout.toSeconds() + "s, " + obstacle.get());
            }
            if (!obstacle.get().equals(previousObstacle)) {
                previousObstacle = obstacle.get();
                output.println("  waiting: " + previousObstacle);
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private Optional<String> askAnyMember(Function<AdminClient, Optional<String>> check) throws IOException {
        var candidates = new ArrayList<>(members);
        candidates.sort(Comparator.comparing(node -> !RestartSafety.isIntact(node)));
        String lastError = "";
        for (MemberStatus node : candidates) {
            try (AdminClient client = createClient(node.address())) {
                return check.apply(client);
            } catch (AdminException e) {
                lastError = e.getMessage();
            }
        }
        return Optional.of("no node reports the status: " + lastError);
    }

    private String runCommand(String address) {
        List<String> arguments = command.stream()
                .map(argument -> argument.replace(ADDRESS_PLACEHOLDER, address))
                .toList();
        ProcessBuilder builder = new ProcessBuilder(arguments).inheritIO();
        // Otherwise the launcher of another release would start the node with this release's libraries.
        builder.environment().remove("TUTTI_CLASSPATH");
        try {
            Process process = builder.start();
            if (!process.waitFor(timeout.toNanos(), TimeUnit.NANOSECONDS)) {
                process.destroy();
                throw new CommandException(arguments + " ran for longer than --timeout=" + timeout.toSeconds() + "s");
            }
            if (process.exitValue() != 0) {
                throw new CommandException(arguments + " exited with status " + process.exitValue() + ". " + address
                        + " serves no clients until it restarts");
            }
            return address;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CommandException("interrupted while " + arguments + " ran", e);
        }
    }
}
