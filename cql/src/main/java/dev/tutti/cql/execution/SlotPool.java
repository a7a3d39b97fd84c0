package dev.tutti.cql.execution;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The slots of one {@link ConcurrencyLimit}, and the order in which waiting requests get them. Connections are classed by
 * the cost that {@link ShapeCosts} expects of their next request. The classes get equal processor time, and the connections of a class take turns. A class with
 * less than half of the limit, and a connection with less than an equal share of it, may exceed the limit. Confined to the
 * shard's loop.
 */
final class SlotPool {
    /** One connection's use of a pool. */
    static final class Account {
        final SlotPool pool;
        final Session session;

        /** Oldest first. */
        final ArrayDeque<WaitingRequest> requests = new ArrayDeque<>(0);

        /** When a read or write last succeeded with this pool's slots. */
        long lastSuccessNanos;

        long queuedBytes;

        /** While it holds, the connection starts no request. See {@link SlowReplicaPools}. */
        @Nullable
        BooleanSupplier holdCondition;

        private int runningCount;
        private int slotCount;
        private boolean isAwaitingTurn;

        Account(SlotPool pool, Session session) {
            this.pool = pool;
            this.session = session;
            lastSuccessNanos = pool.shard.getLoop().getClock().getMonotonicNanos();
        }

        /** Returns the number of running and waiting requests. */
        int getRequestCount() {
            return runningCount + requests.size();
        }

        /** Returns whether the requests may be those with which a driver's control connection refreshes its schema. */
        boolean hasControlRequests() {
            return getWaitingClassIndex() == 0 && getRequestCount() <= MAX_CONTROL_REQUEST_COUNT;
        }

        /** Returns the class of the oldest waiting request, or a cheaper one if it delays a series of such requests. */
        private int getWaitingClassIndex() {
            int oldestIndex = getClassIndex(requests.getFirst());
            if (oldestIndex <= CostEstimate.CHEAP_CLASS_INDEX || requests.size() <= MIN_DELAYED_COUNT) {
                return oldestIndex;
            }
            Iterator<WaitingRequest> iterator = requests.iterator();
            iterator.next();
            int delayedIndex = CostEstimate.CHEAP_CLASS_INDEX;
            for (int count = 0; count < MIN_DELAYED_COUNT; count++) {
                delayedIndex = Math.max(delayedIndex, getClassIndex(iterator.next()));
            }
            return Math.min(oldestIndex, delayedIndex);
        }

        private int getClassIndex(WaitingRequest request) {
            return pool.shapeCosts.getClassIndex(session.getCost(), request.shape());
        }

        boolean isHeld() {
            if (holdCondition != null && !holdCondition.getAsBoolean()) {
                holdCondition = null;
            }
            return holdCondition != null;
        }

        /** Returns whether the driver's stream ids bound the requests, so that the application may want to send more. */
        private boolean isOutOfStreamIds() {
            int streamIdCount = session.getStreamIdCount();
            return session.getInFlightCount() >= streamIdCount - streamIdCount / IN_TRANSIT_DIVISOR;
        }

        /** The rest of a refresh does not wait until the client has read its one large response. */
        private boolean acceptsResponses() {
            return hasControlRequests()
                    || session.getResponses().waitUntilWritable().isDone();
        }
    }

    private static final class CostClass {
        /** The accounts with waiting requests, in the order of their turns. */
        final ArrayDeque<Account> turns = new ArrayDeque<>(0);

        /** The class's virtual time: the cost of what it has started. */
        long usedNanos;

        int slotCount;

        /** Only cheap statements may run as a burst. As many slots of others can be seconds of work. */
        final int maxSlotCount;

        CostClass(int index) {
            maxSlotCount =
                    index == CostEstimate.CHEAP_CLASS_INDEX ? Integer.MAX_VALUE : ConcurrencyLimit.OVERLOADED_COUNT;
        }

        boolean isFull() {
            return slotCount >= maxSlotCount;
        }
    }

    private static final int MAX_CONTROL_REQUEST_COUNT = 16;

    /** A connection's requests start in order, so one with this many cheaper ones behind it waits in their class. */
    private static final int MIN_DELAYED_COUNT = 2;

    /** This fraction of a connection's stream ids may belong to requests and responses on the network. */
    private static final int IN_TRANSIT_DIVISOR = 64;

    /** Bounds what a class gains or loses from the time when it did not compete. */
    private static final long MAX_LEAD_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** However high their expected cost, this many statements fit the limit. */
    private static final int MIN_STATEMENT_COUNT = 4;

    final ConcurrencyLimit limit;
    final BurstDetector burstDetector = new BurstDetector();

    private final CqlShard shard;
    private final ShapeCosts shapeCosts;

    /** No large request starts while the running ones have this size. Each holds about twice its size, and fails without that memory. */
    private final long maxLargeBodyBytes;

    private final CostClass[] classes = new CostClass[CostEstimate.CLASS_COUNT];

    /** Only for {@link #getAccount}. */
    private final Map<Session, Account> accounts = new HashMap<>();

    private @Nullable SlotHolder newestHolder;
    private int runningCount;
    private int slotCount;
    private long largeBodyBytes;
    private int queuedCount;
    private long queuedBytes;
    private int busyAccountCount;
    private int waitingAccountCount;

    /** The virtual time of the class that had the last turn. */
    private long virtualNanos;

    /** The classes that could start nothing since {@link #beginTurns}. */
    private int blockedClassMask;

    SlotPool(CqlShard shard, ShapeCosts shapeCosts, long maxLargeBodyBytes, ConcurrencyLimit limit) {
        this.maxLargeBodyBytes = maxLargeBodyBytes;
        this.shapeCosts = shapeCosts;
        this.shard = shard;
        this.limit = limit;
        Arrays.setAll(classes, CostClass::new);
    }

    /** Returns the account of session, which the pool forgets when it has no request. */
    Account getAccount(Session session) {
        return accounts.computeIfAbsent(session, _ -> new Account(this, session));
    }

    int getRequestCount() {
        return runningCount + queuedCount;
    }

    boolean hasWaitingRequests() {
        return queuedCount > 0;
    }

    long getQueuedBytes() {
        return queuedBytes;
    }

    /** Returns whether a request of a class above the cheapest is running or waiting. */
    boolean hasExpensiveRequests() {
        for (int index = CostEstimate.CHEAP_CLASS_INDEX + 1; index < classes.length; index++) {
            if (classes[index].slotCount > 0 || !classes[index].turns.isEmpty()) {
                return true;
            }
        }
        return false;
    }

    boolean hasFreeSlot() {
        return slotCount < limit.getCount();
    }

    /** Returns whether a new request of account may start ahead of those that wait. */
    boolean mayStart(Account account, int shape) {
        if (!hasMemoryFor(shape)) {
            return false;
        }
        CostClass costClass = classes[shapeCosts.getClassIndex(account.session.getCost(), shape)];
        if (queuedCount == 0 && hasSlot(costClass)) {
            return true;
        }
        return account.requests.isEmpty()
                && (hasSlot(costClass)
                        ? costClass.turns.isEmpty() && isBelowClassShare(costClass)
                        : isBelowEqualShare(account, shape, costClass));
    }

    private boolean hasMemoryFor(int shape) {
        return largeBodyBytes < maxLargeBodyBytes || !RequestShape.isLarge(shape);
    }

    void addLargeBodyBytes(int byteCount) {
        largeBodyBytes += byteCount;
    }

    private boolean hasSlot(CostClass costClass) {
        return !costClass.isFull() && (hasFreeSlot() || isBelowClassShare(costClass));
    }

    private int getLimit(CostClass costClass) {
        return Math.min(limit.getCount(), costClass.maxSlotCount);
    }

    private boolean isBelowClassShare(CostClass costClass) {
        return costClass.slotCount < limit.getCount() / 2;
    }

    /** The bound on the total leaves out the reads that wait for memory, or clients that do not read could exhaust it. */
    private boolean isBelowEqualShare(Account account, int shape, CostClass costClass) {
        int accountCount = busyAccountCount + (account.getRequestCount() == 0 ? 1 : 0);
        return ((long) account.slotCount + shapeCosts.getSlotCount(account.session.getCost(), shape)) * accountCount
                        <= getLimit(costClass)
                && runningCount - shard.getWaitingCount() < limit.getMaxCount() + limit.getCount();
    }

    /** Gives holder at least the slots that its connection's statements are expected to need. */
    void grantSlots(Account account, SlotHolder holder, long nowNanos) {
        CostEstimate cost = account.session.getCost();
        int count = Math.max(holder.slotCount, limitCostSlots(shapeCosts.getSlotCount(cost, holder.shape)));
        holder.account = account;
        holder.classIndex = shapeCosts.getClassIndex(cost, holder.shape);
        holder.grantNanos = nowNanos;
        holder.slotCount = 0;
        holder.previous = newestHolder;
        if (newestHolder != null) {
            newestHolder.next = holder;
        }
        newestHolder = holder;
        busyAccountCount += account.getRequestCount() == 0 ? 1 : 0;
        account.runningCount++;
        runningCount++;
        addLargeBodyBytes(holder.getLargeBodyBytes());
        addSlots(account, holder, count);
        classes[holder.classIndex].usedNanos += shapeCosts.getNanos(cost, holder.shape);
    }

    /**
     * Moves a running statement that has cost nanos so far to the class of that cost. Those with its shape follow, since many
     * can start before the first shows its cost, and would hold the slots of cheap statements for seconds.
     */
    void raiseClass(SlotHolder holder, long nanos) {
        if (tryMoveUp(holder, CostEstimate.computeClassIndex(nanos)) && shapeCosts.tryRaiseClass(holder.shape, nanos)) {
            for (SlotHolder other = newestHolder; other != null; other = other.previous) {
                if (other.shape == holder.shape) {
                    CostEstimate cost = requireNonNull(other.account).session.getCost();
                    var _ = tryMoveUp(other, shapeCosts.getClassIndex(cost, other.shape));
                }
            }
        }
    }

    private boolean tryMoveUp(SlotHolder holder, int classIndex) {
        if (classIndex <= holder.classIndex) {
            return false;
        }
        classes[holder.classIndex].slotCount -= holder.slotCount;
        classes[classIndex].slotCount += holder.slotCount;
        holder.classIndex = classIndex;
        return true;
    }

    /** Returns the slots of a statement whose expected cost amounts to count. */
    int limitCostSlots(int count) {
        return Math.min(count, Math.ceilDiv(limit.getCount(), MIN_STATEMENT_COUNT));
    }

    /**
     * Raises the slots of holder to count, unless its class is far above the limit. That takes statements whose width was
     * not known when they started.
     */
    void tryRaiseSlots(SlotHolder holder, int count) {
        CostClass costClass = classes[holder.classIndex];
        if (costClass.slotCount < getLimit(costClass) + ConcurrencyLimit.OVERLOADED_COUNT) {
            setSlotCount(holder, count);
        }
    }

    void setSlotCount(SlotHolder holder, int count) {
        addSlots(requireNonNull(holder.account), holder, count - holder.slotCount);
    }

    private void addSlots(Account account, SlotHolder holder, int delta) {
        holder.slotCount += delta;
        account.slotCount += delta;
        classes[holder.classIndex].slotCount += delta;
        slotCount += delta;
    }

    /** Frees the slots of holder, which keeps their count for a grant by another pool. */
    void releaseSlots(SlotHolder holder) {
        Account account = requireNonNull(holder.account);
        int count = holder.slotCount;
        addSlots(account, holder, -count);
        holder.slotCount = count;
        if (holder.previous != null) {
            holder.previous.next = holder.next;
        }
        if (holder.next != null) {
            holder.next.previous = holder.previous;
        } else {
            newestHolder = holder.previous;
        }
        holder.previous = null;
        holder.next = null;
        holder.account = null;
        account.runningCount--;
        runningCount--;
        addLargeBodyBytes(-holder.getLargeBodyBytes());
        forgetIfIdle(account);
    }

    private void forgetIfIdle(Account account) {
        if (account.getRequestCount() == 0) {
            busyAccountCount--;
            forgetAccountIfUnused(account);
        }
    }

    void forgetAccountIfUnused(Account account) {
        if (!accounts.isEmpty() && account.getRequestCount() == 0) {
            accounts.remove(account.session);
        }
    }

    /** Returns the running statements that got their slots before timeNanos. */
    List<SlotHolder> listHoldersBefore(long timeNanos) {
        var holders = new ArrayList<SlotHolder>();
        for (SlotHolder holder = newestHolder; holder != null; holder = holder.previous) {
            if (holder.grantNanos - timeNanos < 0) {
                holders.add(holder);
            }
        }
        return holders;
    }

    /** Charges a class for measured time on the loop. */
    void chargeClass(int classIndex, long nanos) {
        classes[classIndex].usedNanos += nanos;
    }

    /**
     * Returns whether the queues stay within targetBytes, or 2.5 times that if account has less than an equal share. What
     * the others have read before they could pause may take twice targetBytes.
     */
    boolean hasRoom(Account account, long addedBytes, long targetBytes) {
        long equalizedBytes = (account.queuedBytes + addedBytes) * (waitingAccountCount + 1);
        return queuedBytes + addedBytes <= (equalizedBytes <= targetBytes ? 5 * targetBytes / 2 : targetBytes);
    }

    void enqueue(Account account, WaitingRequest request) {
        busyAccountCount += account.getRequestCount() == 0 ? 1 : 0;
        account.requests.add(request);
        addQueuedCount(account, request, 1);
        awaitTurn(account);
    }

    WaitingRequest removeOldest(Account account) {
        WaitingRequest request = account.requests.remove();
        addQueuedCount(account, request, -1);
        forgetIfIdle(account);
        return request;
    }

    private void addQueuedCount(Account account, WaitingRequest request, int delta) {
        long byteCount = delta * request.getQueuedBytes();
        account.queuedBytes += byteCount;
        queuedBytes += byteCount;
        queuedCount += delta;
    }

    /** Puts account last in its class, unless it is in one or has no waiting request. */
    void awaitTurn(Account account) {
        if (!account.isAwaitingTurn && !account.requests.isEmpty()) {
            CostClass costClass = classes[account.getWaitingClassIndex()];
            if (costClass.turns.isEmpty()) {
                costClass.usedNanos = Math.clamp(costClass.usedNanos, virtualNanos, virtualNanos + MAX_LEAD_NANOS);
            }
            costClass.turns.add(account);
            account.isAwaitingTurn = true;
            waitingAccountCount++;
        }
    }

    private void leaveTurns(Account account) {
        account.isAwaitingTurn = false;
        waitingAccountCount--;
    }

    /** Call it before a series of {@link #pollTurn}. */
    void beginTurns() {
        blockedClassMask = 0;
    }

    /** Returns the account whose oldest request starts next, or null. Pass it to {@link #awaitTurn} after that start. */
    @Nullable
    Account pollTurn() {
        for (int index; (index = findLeastServedClass()) >= 0; blockedClassMask |= 1 << index) {
            CostClass costClass = classes[index];
            Account account = pollTurn(costClass);
            if (account != null) {
                costClass.usedNanos = Math.max(costClass.usedNanos, virtualNanos - MAX_LEAD_NANOS);
                virtualNanos = Math.max(virtualNanos, costClass.usedNanos);
                return account;
            }
        }
        return null;
    }

    private int findLeastServedClass() {
        int bestIndex = -1;
        for (int index = 0; index < classes.length; index++) {
            if (!classes[index].turns.isEmpty()
                    && (blockedClassMask & (1 << index)) == 0
                    && (bestIndex < 0 || classes[index].usedNanos < classes[bestIndex].usedNanos)) {
                bestIndex = index;
            }
        }
        return bestIndex;
    }

    private @Nullable Account pollTurn(CostClass costClass) {
        boolean hasSlot = hasSlot(costClass);
        if (!hasSlot && busyAccountCount > getLimit(costClass)) {
            return null;
        }
        for (int count = costClass.turns.size(); count > 0; count--) {
            Account account = costClass.turns.remove();
            if (account.session.isClosed()
                    || ((hasSlot
                                    || isBelowEqualShare(
                                            account, account.requests.getFirst().shape(), costClass))
                            && hasMemoryFor(account.requests.getFirst().shape())
                            && account.acceptsResponses()
                            && !account.isHeld())) {
                leaveTurns(account);
                return account;
            }
            costClass.turns.add(account);
        }
        return null;
    }

    void updateBurstDetector(long nowNanos) {
        long maxWaitNanos = 0;
        boolean isOutOfStreamIds = false;
        for (CostClass costClass : classes) {
            for (Account account : costClass.turns) {
                maxWaitNanos = Math.max(
                        maxWaitNanos, nowNanos - account.requests.getFirst().receivedNanos());
                isOutOfStreamIds |= account.isOutOfStreamIds();
            }
        }
        burstDetector.update(
                maxWaitNanos,
                getRequestCount(),
                shard.getSettings().maxInFlightRequestsPerShard(),
                isOutOfStreamIds,
                nowNanos);
    }

    /** Refuses each account's oldest request for as long as isExpired holds, and moves the accounts whose class has changed. */
    void refuseRequests(Predicate<Account> isExpired, long nowNanos) {
        for (CostClass costClass : classes) {
            for (int count = costClass.turns.size(); count > 0; count--) {
                Account account = costClass.turns.remove();
                while (!account.requests.isEmpty() && isExpired.test(account)) {
                    WaitingRequest request = removeOldest(account);
                    request.refuse(nowNanos - request.receivedNanos());
                }
                if (account.requests.isEmpty() || classes[account.getWaitingClassIndex()] != costClass) {
                    leaveTurns(account);
                    awaitTurn(account);
                } else {
                    costClass.turns.add(account);
                }
            }
        }
    }
}
