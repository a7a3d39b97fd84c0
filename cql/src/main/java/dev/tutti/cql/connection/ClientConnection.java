package dev.tutti.cql.connection;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tutti.cluster.NodeStatus;
import dev.tutti.cluster.metadata.Credentials;
import dev.tutti.cluster.metadata.Role;
import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.MalformedDataException;
import dev.tutti.core.memory.MemoryPool;
import dev.tutti.cql.Authenticator;
import dev.tutti.cql.ClientChannel;
import dev.tutti.cql.CqlConnection;
import dev.tutti.cql.CqlSettings;
import dev.tutti.cql.driver.DriverProfile;
import dev.tutti.cql.driver.EventSubscriber;
import dev.tutti.cql.execution.AdmissionGate;
import dev.tutti.cql.execution.CqlShard;
import dev.tutti.cql.execution.RequestShape;
import dev.tutti.cql.execution.Session;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.protocol.ErrorCode;
import dev.tutti.cql.protocol.Frame;
import dev.tutti.cql.protocol.FrameCodec;
import dev.tutti.cql.protocol.FrameDecoder;
import dev.tutti.cql.protocol.ProtocolVersion;
import dev.tutti.cql.protocol.ResponseWriter;
import dev.tutti.cql.protocol.Wire;
import dev.tutti.cql.system.SystemTables;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The handshake, login and frame dispatch of one connection. Confined to its shard's loop. */
final class ClientConnection implements CqlConnection, FrameDecoder.Handler {
    /** The legal transitions follow the order of the constants, except that a failed login returns to LOGIN. */
    private enum State {
        STARTUP,
        LOGIN,
        CHECKING_PASSWORD,
        READY
    }

    private static final Logger LOGGER = LoggerFactory.getLogger(ClientConnection.class);
    private static final int MAX_LOGIN_ATTEMPT_COUNT = 3;

    /** A statement of up to this size is decompressed before its admission, which needs its {@link RequestShape}. */
    private static final int MAX_EARLY_DECOMPRESSION_BYTES = 4 << 10;

    private static final String COMPRESSION_OPTION = "COMPRESSION";
    private static final String CQL_VERSION_OPTION = "CQL_VERSION";

    private final NodeCqlService service;
    private final CqlShard shard;
    private final ClientChannel channel;
    private final FrameCodec codec = new FrameCodec();
    private final ResponseWriter responses;
    private final FrameDecoder decoder;
    private final Session session;
    private DriverProfile driver = DriverProfile.OTHER;
    private State state = State.STARTUP;
    private @Nullable StatementHandler statements;
    private @Nullable EventSubscriber subscriber;
    private long unauthenticatedByteCount;
    private int loginAttemptCount;

    ClientConnection(NodeCqlService service, CqlShard shard, ClientChannel channel) {
        this.service = service;
        this.shard = shard;
        this.channel = channel;
        responses = new ResponseWriter(channel, codec);
        decoder = new FrameDecoder(
                shard.getSettings().maxRequestBytes(), shard.getLoop().getMemory(), codec, this);
        session = new Session(shard, responses);
    }

    @Override
    public void receive(byte[] array, int offset, int length) {
        decoder.decode(array, offset, length);
        if (state != State.READY && !responses.isClosed()) {
            unauthenticatedByteCount += length;
            int limit = shard.getSettings().maxUnauthenticatedBytes();
            if (unauthenticatedByteCount > limit) {
                handleRefusal(0, CqlException.protocol("More than " + limit + " bytes were sent before login"), true);
            }
        }
    }

    @Override
    public int getPartialRequestBytes() {
        return decoder.getPartialFrameBytes();
    }

    @Override
    public boolean isReady() {
        return state == State.READY;
    }

    @Override
    public int getInFlightCount() {
        return session.getInFlightCount();
    }

    @Override
    public boolean isExpectedToLeave() {
        boolean hasServingPeer = service.getEvents().hasServingPeer();
        return subscriber == null ? hasServingPeer : subscriber.isExpectedToLeave(hasServingPeer);
    }

    @Override
    public void close() {
        decoder.stop();
        session.close();
        service.removeAliasedConnection(this);
        if (statements != null) {
            statements.close();
        }
        if (subscriber != null) {
            service.getEvents().unsubscribe(subscriber);
        }
    }

    @Override
    public void handleRefusal(int streamId, CqlException error, boolean isFatal) {
        responses.writeError(streamId, error);
        if (isFatal) {
            closeChannel();
        }
    }

    private void closeChannel() {
        if (!responses.isClosed()) {
            close();
            channel.closeAfterFlush();
        }
    }

    @Override
    public void handleFrame(int flags, int streamId, int opcode, ByteReader frameBody) {
        if (streamId < 0) {
            // A response with this id would be read as an event.
            handleRefusal(0, CqlException.protocol("Negative stream id " + streamId), true);
            return;
        }
        if (!isReady() || !isStatement(opcode)) {
            dispatchFrame(flags, streamId, opcode, 0, frameBody, 0);
        } else if (FrameCodec.isLargeAndCompressed(flags, frameBody, MAX_EARLY_DECOMPRESSION_BYTES)) {
            admitStatement(flags, streamId, opcode, frameBody);
        } else {
            ByteReader body = decodeBodyOrRefuse(flags, streamId, frameBody);
            if (body != null) {
                admitStatement(flags & ~(Frame.COMPRESSED_FLAG | Frame.CUSTOM_PAYLOAD_FLAG), streamId, opcode, body);
            }
        }
    }

    private void admitStatement(int flags, int streamId, int opcode, ByteReader frameBody) {
        AdmissionGate gate = shard.getAdmissionGate();
        int shape = RequestShape.computeShape(opcode, frameBody, (flags & Frame.COMPRESSED_FLAG) == 0);
        if (gate.mayStart(session, shape)) {
            dispatchFrame(flags, streamId, opcode, shape, frameBody, 0);
        } else if (gate.tryReserve(session, channel, streamId, shape, frameBody.remaining())) {
            byte[] body = frameBody.readBytes(frameBody.remaining());
            gate.enqueue(
                    session,
                    streamId,
                    shape,
                    body.length,
                    new WaitingFrame(this, flags, streamId, opcode, shape, body));
        }
    }

    /** Returns null after answering with an error. */
    private @Nullable ByteReader decodeBodyOrRefuse(int flags, int streamId, ByteReader frameBody) {
        CqlSettings settings = shard.getSettings();
        try {
            return codec.decodeBody(
                    flags, frameBody, isReady() ? settings.maxRequestBytes() : settings.maxUnauthenticatedBytes());
        } catch (MalformedDataException exception) {
            responses.writeError(streamId, CqlException.malformed(exception));
        } catch (CqlException error) {
            responses.writeError(streamId, error);
        }
        return null;
    }

    private static boolean isStatement(int opcode) {
        return opcode == Frame.EXECUTE || opcode == Frame.QUERY || opcode == Frame.PREPARE || opcode == Frame.BATCH;
    }

    private record WaitingFrame(
            ClientConnection connection, int flags, int streamId, int opcode, int shape, byte[] body)
            implements LongConsumer {
        @Override
        public void accept(long waitNanos) {
            connection.dispatchFrame(flags, streamId, opcode, shape, new ByteReader(body), waitNanos);
        }
    }

    private void dispatchFrame(int flags, int streamId, int opcode, int shape, ByteReader frameBody, long waitNanos) {
        ByteReader body = decodeBodyOrRefuse(flags, streamId, frameBody);
        if (body == null) {
            return;
        }
        try {
            switch (opcode) {
                case Frame.EXECUTE, Frame.QUERY, Frame.PREPARE, Frame.BATCH -> {
                    checkState(State.READY, opcode);
                    session.checkLogin();
                    requireNonNull(statements).handle(flags, streamId, opcode, shape, body, waitNanos);
                }
                case Frame.OPTIONS -> responses.writeFrame(streamId, Frame.SUPPORTED, ClientConnection::writeSupported);
                case Frame.STARTUP -> handleStartup(streamId, Wire.readStringMap(body));
                case Frame.AUTH_RESPONSE -> handleLogin(streamId, Wire.readBytes(body));
                case Frame.REGISTER -> {
                    checkState(State.READY, opcode);
                    session.checkLogin();
                    requireNonNull(subscriber).register(Wire.readStringList(body));
                    service.getEvents().subscribe(subscriber);
                    responses.writeFrame(streamId, Frame.READY, _ -> {});
                }
                default -> throw CqlException.protocol("Opcode " + opcode + " is not a request");
            }
        } catch (MalformedDataException exception) {
            responses.writeError(streamId, CqlException.malformed(exception));
        } catch (CqlException error) {
            // Such a connection is refused for ever. Closing it makes the driver try its password again.
            handleRefusal(streamId, error, session.requiresNewLogin());
        }
    }

    private void checkState(State expected, int opcode) {
        if (state != expected) {
            throw CqlException.protocol("Unexpected opcode " + opcode + " in connection state " + state);
        }
    }

    private static void writeSupported(ByteWriter output) {
        Map<String, String> options = Map.of(
                CQL_VERSION_OPTION,
                SystemTables.CQL_VERSION,
                COMPRESSION_OPTION,
                FrameCodec.COMPRESSION_NAME,
                "PROTOCOL_VERSIONS",
                ProtocolVersion.V4.getName());
        output.writeShort(options.size());
        options.forEach((name, value) -> {
            Wire.writeString(output, name);
            Wire.writeStringList(output, List.of(value));
        });
    }

    private void handleStartup(int streamId, Map<String, String> options) {
        checkState(State.STARTUP, Frame.STARTUP);
        String cqlVersion = options.get(CQL_VERSION_OPTION);
        if (cqlVersion == null || !cqlVersion.matches("[3-9]\\..*")) {
            throw CqlException.protocol("STARTUP needs a CQL_VERSION of at least 3.0.0, not " + cqlVersion);
        }
        codec.selectCompression(options.get(COMPRESSION_OPTION));
        driver = DriverProfile.fromStartupOptions(options);
        session.setClientId(options.get("CLIENT_ID"));
        session.setStreamIdCount(driver.getStreamIdCount());
        session.setRepeatsAnyStatement(driver.repeatsAnyStatement());
        if (driver.connectsToDrainingNodes()) {
            service.addAliasedConnection(this);
        } else if (shard.getCluster()
                        .getLiveness()
                        .getNodeStatus(shard.getCluster().getLocalNodeId())
                == NodeStatus.DRAINING) {
            // The port stays open only for the connections of an alias.
            closeChannel();
            return;
        }
        statements = new StatementHandler(service, session, driver);
        subscriber = driver.createSubscriber(session, this::closeChannel, service.getEvents()::listDrainedPeers);
        session.setReadsColumnsOfEachPage(driver.readsColumnsOfEachPage());

        if (service.getAuthenticator().isLoginRequired()) {
            state = State.LOGIN;
            // Drivers choose their SASL mechanism by this name.
            responses.writeFrame(
                    streamId,
                    Frame.AUTHENTICATE,
                    output -> Wire.writeString(output, "org.apache.cassandra.auth.PasswordAuthenticator"));
        } else {
            becomeReady();
            responses.writeFrame(streamId, Frame.READY, _ -> {});
        }
    }

    /** Checks a SASL PLAIN token: authorization id, role name and password, separated by zero bytes. */
    private void handleLogin(int streamId, byte @Nullable [] token) {
        checkState(State.LOGIN, Frame.AUTH_RESPONSE);
        loginAttemptCount++;
        String[] fields = token == null ? new String[0] : new String(token, UTF_8).split("\0", -1);
        if (fields.length != 3) {
            refuseLogin(streamId, ErrorCode.BAD_CREDENTIALS, "The token must hold a role name and a password");
            return;
        }
        String roleName = fields[1];
        state = State.CHECKING_PASSWORD;
        shard.getLoop()
                .requireSuccess(shard.getCluster()
                        .waitForMetadataLease()
                        .thenAcceptAsync(
                                hasLease -> checkPassword(streamId, roleName, fields[2], hasLease), shard.getLoop()));
    }

    private void checkPassword(int streamId, String roleName, String password, boolean hasLease) {
        Role role = shard.getCluster().getMetadata().getRole(roleName);
        boolean isRoleConfirmed = hasLease && !shard.getCluster().isInMinority();
        Authenticator authenticator = service.getAuthenticator();
        String administratorHash = authenticator.getAdministratorHash();
        BooleanSupplier administratorCheck =
                () -> !Objects.equals(administratorHash, authenticator.getAdministratorHash());
        shard.getLoop()
                .requireSuccess(authenticator
                        .checkPassword(
                                roleName, password, Credentials.of(role).findLoginHash(), channel.getRemoteAddress())
                        .exceptionally(_ -> null)
                        .thenAcceptAsync(
                                result -> finishLogin(streamId, role, result, isRoleConfirmed, administratorCheck),
                                shard.getLoop()));
    }

    /** Answers a login. role is the one whose hash was checked; result is null if the password could not be checked. */
    private void finishLogin(
            int streamId,
            @Nullable Role role,
            Authenticator.@Nullable LoginResult result,
            boolean isRoleConfirmed,
            BooleanSupplier administratorCheck) {
        if (result == Authenticator.LoginResult.ACCEPTED && !isRoleConfirmed) {
            refuseLogin(streamId, ErrorCode.IS_BOOTSTRAPPING, Session.UNCONFIRMED_ROLE_MESSAGE);
            return;
        }
        switch (result) {
            case null -> refuseLogin(streamId, ErrorCode.OVERLOADED, "Too many logins are being checked");
            case REJECTED -> {
                LOGGER.debug("Refused a login from {}", channel.getRemoteAddress());
                refuseLogin(streamId, ErrorCode.BAD_CREDENTIALS, "The role name or the password is incorrect");
            }
            case ACCEPTED, ACCEPTED_AS_ADMINISTRATOR -> {
                if (result == Authenticator.LoginResult.ACCEPTED) {
                    session.restrictToRole(requireNonNull(role));
                } else {
                    session.setAdministratorCheck(administratorCheck);
                }
                becomeReady();
                responses.writeFrame(streamId, Frame.AUTH_SUCCESS, output -> Wire.writeBytes(output, null));
            }
        }
    }

    private void becomeReady() {
        state = State.READY;
        decoder.switchPool(MemoryPool.REQUEST);
    }

    private void refuseLogin(int streamId, ErrorCode code, String message) {
        state = State.LOGIN;
        if (driver.abandonsNodeAfterLoginError() && code != ErrorCode.BAD_CREDENTIALS) {

            closeChannel();
        } else {
            handleRefusal(streamId, new CqlException(code, message), loginAttemptCount >= MAX_LOGIN_ATTEMPT_COUNT);
        }
    }
}
