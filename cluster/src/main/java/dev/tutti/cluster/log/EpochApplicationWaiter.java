package dev.tutti.cluster.log;

import dev.tutti.cluster.change.ChangeFailedException;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.metadata.NodeState;
import dev.tutti.core.runtime.Futures;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/**
 * Finds the members that may still plan statements by the schema or roles from before an epoch, and waits for them.
 * Members that are declared dead do not count. Confined to the control loop.
 */
public record EpochApplicationWaiter(MemberContext context, EpochBroadcaster broadcaster) {
    private static final double TIMEOUT_INTERVALS = 10;
    private static final double POLL_INTERVALS = 0.1;

    /**
     * Asks every member that is not declared dead. It is unresponsive unless it answers that it holds the epoch
     * durably, or refuses statements while it has an older schema or older roles. Completes within a few seconds, with
     * the addresses of unresponsive members; that list may be partial, but is empty only if there is none.
     */
    public CompletableFuture<List<String>> findUnresponsiveMembers(long epoch) {
        return findUnresponsiveMembers(epoch, broadcaster.computeDeadlineNanos());
    }

    /** The same, but a member is unresponsive unless it answers by deadlineNanos. */
    public CompletableFuture<List<String>> findUnresponsiveMembers(long epoch, long deadlineNanos) {
        List<NodeInfo> downMembers = listMembers(nodeId -> !context.isAlive(nodeId));
        if (!downMembers.isEmpty()) {
            return CompletableFuture.completedFuture(listAddresses(downMembers));
        }
        var inquiry = new Inquiry(epoch);
        return CompletableFuture.anyOf(
                        broadcaster.announceToAll(epoch).thenAccept(inquiry.answeredIds::addAll),
                        context.loop().delay(context.toNanos(EpochBroadcaster.BYPASS_DELAY_INTERVALS)))
                .thenCompose(_ -> inquiry.askMembers(listMembers(inquiry::lacksAnswer), deadlineNanos))
                .thenApply(_ -> listAddresses(listMembers(inquiry::lacksAnswer)));
    }

    /** See {@link dev.tutti.cluster.schema.SchemaChangeService#waitUntilMembersApplyEpoch}. */
    public CompletableFuture<List<String>> waitUntilMembersApplyEpoch(long epoch) {
        return pollMembers(
                epoch, unresponsive -> unresponsive.stream().anyMatch(node -> !context.isAlive(node.id())), true);
    }

    /** See {@link dev.tutti.cluster.schema.SchemaChangeService#waitUntilQuorumsApplyEpoch}. */
    public CompletableFuture<List<String>> waitUntilQuorumsApplyEpoch(List<List<Integer>> replicaGroups, long epoch) {
        return pollMembers(epoch, _ -> intersectsEveryQuorum(replicaGroups, epoch), false);
    }

    /**
     * Completes with the unresponsive members once mayEnd accepts them, or once there is none and at most one member
     * lacks a durable copy of epoch. Refusing members that restart together forget the epoch and confirm each other,
     * whereas a single one plans nothing before it has the epoch of a peer.
     *
     * @param needsAllMembers whether mayEnd is ignored while no member is unresponsive, and the timeout completes with
     *     the unresponsive members, if any, instead of failing
     */
    private CompletableFuture<List<String>> pollMembers(
            long epoch, Predicate<List<NodeInfo>> mayEnd, boolean needsAllMembers) {
        long deadlineNanos = context.getNowNanos() + context.toNanos(TIMEOUT_INTERVALS);
        var inquiry = new Inquiry(epoch);
        IntPredicate lacksEpoch = nodeId -> !broadcaster.hasAppliedEpoch(nodeId, epoch);
        IntPredicate isUnresponsive = lacksEpoch.and(inquiry::lacksAnswer);
        return Futures.repeatWhile(context.loop(), () -> {
                    List<NodeInfo> unresponsive = listMembers(isUnresponsive);
                    boolean isLate = context.getNowNanos() - deadlineNanos >= 0;
                    if (unresponsive.isEmpty()
                            ? listMembers(lacksEpoch).size() <= 1 || (!needsAllMembers && mayEnd.test(unresponsive))
                            : mayEnd.test(unresponsive) || (isLate && needsAllMembers)) {
                        return CompletableFuture.completedFuture(false);
                    }
                    if (isLate) {
                        throw new ChangeFailedException(
                                ChangeFailedException.Reason.OUTCOME_UNKNOWN,
                                "epoch=" + epoch + " is decided, but has not reached enough of every range's replicas: "
                                        + listAddresses(listMembers(lacksEpoch)) + " have not stored it");
                    }
                    context.loop()
                            .requireSuccess(
                                    inquiry.askMembers(listMembers(lacksEpoch), broadcaster.computeDeadlineNanos()));
                    inquiry.askThroughOtherMembers(unresponsive);
                    return context.loop().delay(context.toNanos(POLL_INTERVALS)).thenApply(_ -> true);
                })
                .thenApply(_ -> listAddresses(listMembers(isUnresponsive)));
    }

    /** A replica that only refuses statements does not count, since it still serves a stale coordinator. */
    private boolean intersectsEveryQuorum(List<List<Integer>> replicaGroups, long epoch) {
        return replicaGroups.stream()
                .allMatch(nodeIds -> 2
                                * nodeIds.stream()
                                        .filter(nodeId -> broadcaster.hasAppliedEpoch(nodeId, epoch))
                                        .count()
                        >= nodeIds.size());
    }

    /** Returns whether every member has confirmed to this node that it holds the epoch durably. */
    public boolean isAppliedByAll(long epoch) {
        return listMembers(nodeId -> !broadcaster.hasAppliedEpoch(nodeId, epoch))
                .isEmpty();
    }

    /** Announces the epoch if a live member has not confirmed it. Never fails. */
    public CompletableFuture<?> collectEpochApplications(long epoch) {
        return listMembers(nodeId -> context.isAlive(nodeId) && !broadcaster.hasAppliedEpoch(nodeId, epoch))
                        .isEmpty()
                ? CompletableFuture.completedFuture(null)
                : broadcaster.announceToAll(epoch);
    }

    public List<NodeInfo> listMembers(IntPredicate idFilter) {
        return context.getMetadata().getNodes().stream()
                .filter(node -> node.state() != NodeState.REMOVING && idFilter.test(node.id()))
                .toList();
    }

    private static List<String> listAddresses(List<NodeInfo> nodes) {
        return nodes.stream().map(NodeInfo::address).toList();
    }

    /** The answers to one caller. They are not shared, because a refusal ends with the member's process. */
    private final class Inquiry {
        private final long epoch;
        private final Set<Integer> askedIds = new HashSet<>();
        private final Set<Integer> indirectlyAskedIds = new HashSet<>();
        private final Set<Integer> answeredIds = new HashSet<>();

        Inquiry(long epoch) {
            this.epoch = epoch;
        }

        boolean lacksAnswer(int nodeId) {
            return !answeredIds.contains(nodeId);
        }

        /** Skips the members whose answer is outstanding. Never fails. */
        CompletableFuture<?> askMembers(List<NodeInfo> members, long deadlineNanos) {
            return Futures.collect(members.stream()
                    .map(NodeInfo::id)
                    .filter(askedIds::add)
                    .map(nodeId -> broadcaster
                            .askMember(nodeId, epoch, deadlineNanos)
                            .thenAccept(isAnswered -> recordResult(nodeId, isAnswered)))
                    .toList());
        }

        /** Only this node's links to members may be broken. Skips those whose answer is outstanding. */
        void askThroughOtherMembers(List<NodeInfo> members) {
            List<NodeInfo> holders = listMembers(
                    nodeId -> nodeId != context.localNodeId() && broadcaster.hasAppliedEpoch(nodeId, epoch));
            for (NodeInfo member : members) {
                if (!holders.isEmpty() && indirectlyAskedIds.add(member.id())) {
                    NodeInfo relay = holders.get(context.loop().getRandom().nextInt(holders.size()));
                    context.loop()
                            .requireSuccess(broadcaster
                                    .announceToGroup(
                                            epoch, List.of(relay.id(), member.id()), broadcaster.computeDeadlineNanos())
                                    .thenRun(() -> indirectlyAskedIds.remove(member.id())));
                }
            }
        }

        private void recordResult(int nodeId, boolean isAnswered) {
            askedIds.remove(nodeId);
            if (isAnswered) {
                answeredIds.add(nodeId);
            }
        }
    }
}
