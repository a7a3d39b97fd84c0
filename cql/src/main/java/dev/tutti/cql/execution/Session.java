package dev.tutti.cql.execution;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.Credentials;
import dev.tutti.cluster.metadata.Role;
import dev.tutti.cluster.metadata.Role.Permission;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.memory.MemoryPool;
import dev.tutti.cql.Authenticator;
import dev.tutti.cql.ClientCounter;
import dev.tutti.cql.RequestObserver.RequestKind;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.protocol.ResponseWriter;
import dev.tutti.cql.schema.Table;
import dev.tutti.cql.system.RingView;
import dev.tutti.cql.trace.StatementTrace;
import dev.tutti.cql.types.Values;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What statements know of their connection: its keyspace and its client's permissions. Confined to the shard's loop.
 */
public final class Session {
    public static final String UNCONFIRMED_ROLE_MESSAGE =
            "This node cannot confirm the role: it is cut off from most other nodes, or cannot store their metadata";

    private final CqlShard shard;
    private final ResponseWriter responses;
    private final SlotPool.Account account;
    private final CostEstimate cost = new CostEstimate();
    private final ClientCounter counter;
    private final ResultQueue smallResults;
    private final ResultQueue largeResults;
    private final AtomicBoolean isConnected = new AtomicBoolean(true);
    private @Nullable String keyspaceName;
    private RingView ringView = RingView.DEFAULT;
    private UnaryOperator<RingView> peerViewMapper = UnaryOperator.identity();
    private Runnable peerReadListener = () -> {};
    private Runnable schemaReadListener = () -> {};
    private int inFlightCount;
    private int streamIdCount = Short.MAX_VALUE;
    private boolean hasAccessedData;
    private boolean readsColumnsOfEachPage;
    private boolean repeatsAnyStatement;
    private @Nullable Long clientHash;

    /** The role that logged in; null if the client has every right without one. */
    private @Nullable String roleName;

    private long roleCreationEpoch;

    /** The hash of the password that the client has proved. */
    private @Nullable String passwordHash;

    /** The hash of the password that the client last asked to set for its own role. */
    private @Nullable String proposedPasswordHash;

    /** Returns whether the administrator's password differs from the one with which the client logged in. */
    private BooleanSupplier administratorCheck = () -> false;

    /** The role as of roleEpoch; null while it is dropped, replaced, without LOGIN or has another password. */
    private @Nullable Role role;

    private long roleEpoch = -1;

    public Session(CqlShard shard, ResponseWriter responses) {
        this.shard = shard;
        this.responses = responses;
        account = new SlotPool.Account(shard.getAdmissionGate().getPool(), this);
        counter = new ClientCounter(responses.getRemoteAddress());
        smallResults = new ResultQueue(shard, responses, false);
        largeResults = new ResultQueue(shard, responses, true);
    }

    public CqlShard getShard() {
        return shard;
    }

    /** @param clientId the STARTUP option that some drivers send on all connections of one instance */
    public void setClientId(@Nullable String clientId) {
        clientHash = clientId == null ? null : Bytes.computeHash(Values.ofText(clientId));
    }

    /** Returns a hash of {@link #setClientId}, or null if the client has sent no id. */
    public @Nullable Long getClientHash() {
        return clientHash;
    }

    /** Returns whether the driver repeats even a statement that is not idempotent, with the same default timestamp. */
    public boolean repeatsAnyStatement() {
        return repeatsAnyStatement;
    }

    public void setRepeatsAnyStatement(boolean newRepeatsAnyStatement) {
        repeatsAnyStatement = newRepeatsAnyStatement;
    }

    /** Returns how many requests the client is expected to have in flight at most. */
    int getStreamIdCount() {
        return streamIdCount;
    }

    public void setStreamIdCount(int newStreamIdCount) {
        streamIdCount = newStreamIdCount;
    }

    /** Returns a flag for other threads, which is true until {@link #close}. */
    public AtomicBoolean getConnectedFlag() {
        return isConnected;
    }

    public ResponseWriter getResponses() {
        return responses;
    }

    /** Returns the connection's account in the shard's shared pool. */
    SlotPool.Account getAccount() {
        return account;
    }

    CostEstimate getCost() {
        return cost;
    }

    /** A small statement waits behind no large one, of any connection. */
    ResultQueue getResultQueue(long byteCount) {
        return byteCount <= MemoryPool.RESULT.getMaxLocalBytes() ? smallResults : largeResults;
    }

    /** Discards all later responses, and drops the statements that have not started. */
    public void close() {
        isConnected.set(false);
        responses.close();
        smallResults.close();
        largeResults.close();
        shard.getAdmissionGate().scheduleStart();
    }

    /** Returns the outcome of a statement whose client has left. */
    public static CqlException createClosedError() {
        return CqlException.protocol("The connection was closed during the statement");
    }

    public boolean isClosed() {
        return responses.isClosed();
    }

    public @Nullable String getKeyspaceName() {
        return keyspaceName;
    }

    public RingView getRingView() {
        return ringView;
    }

    /** Returns the view in which a statement reads a system table. */
    public RingView readRingView(Table table) {
        RingView view = ringView;
        if (table.getName().startsWith("peers")) {
            view = peerViewMapper.apply(view);
            peerReadListener.run();
        } else if (table.getKeyspaceName().equals("system_schema")) {
            schemaReadListener.run();
        }
        return view;
    }

    /** Sets what derives the view of one read of system.peers or system.peers_v2 from {@link #getRingView}. */
    public void setPeerViewMapper(UnaryOperator<RingView> mapper) {
        peerViewMapper = mapper;
    }

    /** Sets what runs when a statement has taken its view of system.peers or system.peers_v2. */
    public void setPeerReadListener(Runnable listener) {
        peerReadListener = listener;
    }

    /** Sets what runs when a statement reads a table of system_schema. */
    public void setSchemaReadListener(Runnable listener) {
        schemaReadListener = listener;
    }

    public void setRingView(RingView newRingView) {
        ringView = newRingView;
    }

    /** Returns whether the pages of one result may have different columns. */
    public boolean readsColumnsOfEachPage() {
        return readsColumnsOfEachPage;
    }

    public void setReadsColumnsOfEachPage(boolean newReadsColumnsOfEachPage) {
        readsColumnsOfEachPage = newReadsColumnsOfEachPage;
    }

    public void setKeyspaceName(String newKeyspaceName) {
        keyspaceName = newKeyspaceName;
    }

    public int getInFlightCount() {
        return inFlightCount;
    }

    void addInFlightCount(int delta) {
        inFlightCount += delta;
        shard.addInFlightCount(delta);
    }

    /** Returns whether the connection has carried a read or write of a table other than the system tables. */
    public boolean hasAccessedData() {
        return hasAccessedData;
    }

    /** Counts a read or write toward the report of the busiest clients. */
    void recordUsage(long byteCount) {
        if (counter.recordRequest(byteCount)) {
            shard.recordActiveClient(counter);
        }
    }

    void noteRequest(RequestKind kind) {
        hasAccessedData |= kind != RequestKind.OTHER;
    }

    /** Limits the client to the permissions that the role has at each later request. */
    public void restrictToRole(Role loginRole) {
        roleName = loginRole.name();
        counter.setRole(roleName);
        roleCreationEpoch = loginRole.creationEpoch();
        passwordHash = Credentials.of(loginRole).passwordHash();
    }

    /** Ends the administrator's login once isPasswordChanged returns true. */
    public void setAdministratorCheck(BooleanSupplier isPasswordChanged) {
        administratorCheck = isPasswordChanged;
        counter.setRole(Authenticator.ADMINISTRATOR_NAME);
    }

    /** Keeps the login valid if the role's password is changed to that of newHash, which this client has chosen. */
    public void acceptPasswordHash(String newHash) {
        proposedPasswordHash = newHash;
    }

    /** Throws Unauthorized if the role that logged in has been dropped or has lost LOGIN, or its password was changed. */
    public void checkLogin() {
        if (isLoginRevoked()) {
            throw CqlException.unauthorized(
                    requiresNewLogin()
                            ? "The role was replaced or its password was changed since this connection logged in; log in again"
                            : "Role " + roleName + " has been dropped or has LOGIN = false");
        }
    }

    public boolean isLoginRevoked() {
        return roleName == null ? administratorCheck.getAsBoolean() : findRole() == null;
    }

    /** Returns whether the password was changed, or another role has taken the name of the one that logged in. */
    public boolean requiresNewLogin() {
        if (roleName == null) {
            return administratorCheck.getAsBoolean();
        }
        Role current = shard.getCluster().getMetadata().getRole(roleName);
        return current != null && !isLoginRole(current);
    }

    private boolean isLoginRole(Role current) {
        String currentHash = Credentials.of(current).passwordHash();
        if (currentHash != null && currentHash.equals(proposedPasswordHash)) {
            passwordHash = currentHash;
        }
        return current.creationEpoch() == roleCreationEpoch && Objects.equals(currentHash, passwordHash);
    }

    public @Nullable String getRoleName() {
        return roleName;
    }

    StatementTrace.@Nullable Owner getTraceOwner() {
        return roleName == null ? null : new StatementTrace.Owner(roleName, roleCreationEpoch);
    }

    /** A trace holds its statement's literals, so only its own role and a confirmed superuser may read it. */
    public boolean mayReadTrace(StatementTrace trace) {
        return roleName == null
                || Objects.equals(trace.owner(), getTraceOwner())
                || (isSuperuser() && !shard.getCluster().isInMinority());
    }

    public Role.Priority getPriority() {
        Role current = roleName == null ? null : findRole();
        return current == null ? Role.Priority.DEFAULT : current.getEffectivePriority();
    }

    public boolean isSuperuser() {
        Role current = findRole();
        return roleName == null || (current != null && current.isSuperuser());
    }

    /** Throws Unauthorized unless the client has right on the keyspace, or on all keyspaces if that is null. */
    public void checkPermission(@Nullable String targetKeyspace, Permission permission) {
        if (!hasPermission(targetKeyspace, permission)) {
            throw CqlException.unauthorized("Role " + roleName + " has no "
                    + String.join("/", Permissions.getNames(permission)) + " permission on "
                    + (targetKeyspace == null ? "all keyspaces" : "keyspace " + targetKeyspace));
        }
    }

    boolean hasPermission(@Nullable String targetKeyspace, Permission permission) {
        if (roleName == null) {
            return true;
        }
        Role current = findRole();
        return current != null && current.hasPermission(targetKeyspace, permission);
    }

    private @Nullable Role findRole() {
        ClusterMetadata metadata = shard.getCluster().getMetadata();
        if (roleName != null && metadata.getEpoch() != roleEpoch) {
            Role current = metadata.getRole(roleName);
            boolean isSameRole = current != null && isLoginRole(current);
            role = isSameRole && Credentials.of(current).canLogIn() ? current : null;
            roleEpoch = metadata.getEpoch();
        }
        return role;
    }
}
