package dev.tutti.cql.driver;

import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.cql.execution.Session;
import dev.tutti.cql.statement.StatementCache;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;

/** How a client's driver differs from the others. No other class tests which driver a connection has. */
public enum DriverProfile {
    /** The Java driver from version 4.15. */
    JAVA,
    /** The Java driver from 4.0 to 4.14. */
    EARLY_JAVA_4,
    /** The Java driver before version 4. */
    LEGACY_JAVA,
    PYTHON,
    NODE_JS,
    /** Any other client, with or without a name. It is treated as gocql, whose version 1.3 sends none. */
    OTHER;

    public static DriverProfile fromStartupOptions(Map<String, String> options) {
        String name = options.getOrDefault("DRIVER_NAME", "").toLowerCase(Locale.ROOT);
        if (name.contains("java driver")) {
            String version = options.getOrDefault("DRIVER_VERSION", "");
            if (version.matches("[1-3]\\..*")) {
                return LEGACY_JAVA;
            }
            return version.matches("4\\.(\\d|1[0-4])\\..*") ? EARLY_JAVA_4 : JAVA;
        }
        if (name.contains("node.js driver")) {
            return NODE_JS;
        }
        return name.contains("python driver") ? PYTHON : OTHER;
    }

    public EventSubscriber createSubscriber(
            Session session, Runnable connectionCloser, Supplier<List<NodeInfo>> drainedPeers) {
        return switch (this) {
            case JAVA -> new JavaSubscriber(session, connectionCloser, true);
            case EARLY_JAVA_4 -> new JavaSubscriber(session, connectionCloser, false);
            case LEGACY_JAVA -> new LegacyJavaSubscriber(session, connectionCloser);
            case PYTHON -> new PythonSubscriber(session, connectionCloser);
            case NODE_JS -> new NodeJsSubscriber(session, connectionCloser, drainedPeers);
            case OTHER -> new AliasSubscriber(session, connectionCloser);
        };
    }

    public PreparedIds createPreparedIds(EventLoop loop, StatementCache statements) {
        return this == NODE_JS
                ? new NodeJsPreparedIds(loop, statements, this)
                : new PreparedIds(loop, statements, this, true);
    }

    /** Returns whether the driver is sent away from a draining node by an alias, to which it first has to connect. */
    public boolean connectsToDrainingNodes() {
        return this == OTHER;
    }

    /** Returns whether the driver takes any error of a login for a wrong password, and stops reconnecting to the node. */
    public boolean abandonsNodeAfterLoginError() {
        return this == PYTHON;
    }

    /** Returns how many requests the driver has in flight on one connection at most, by default. */
    public int getStreamIdCount() {
        return switch (this) {
            case JAVA, EARLY_JAVA_4, LEGACY_JAVA -> 1 << 10;
            case NODE_JS -> 2 << 10;
            case PYTHON, OTHER -> 32 << 10;
        };
    }

    /** See {@link Session#repeatsAnyStatement}. */
    public boolean repeatsAnyStatement() {
        return this == PYTHON;
    }

    /** Returns whether the driver is known to name the values of each page by that page's columns. */
    public boolean readsColumnsOfEachPage() {
        return this == JAVA || this == EARLY_JAVA_4 || this == NODE_JS;
    }

    /** Returns whether the driver is known to decode a result with its columns even if it asked to omit them. */
    boolean prefersResultColumns() {
        return this != OTHER;
    }

    /** Returns whether a user-defined value is encoded by its own fields, and not by those of the prepared variable. */
    boolean encodesAllFields() {
        return this == JAVA || this == EARLY_JAVA_4;
    }

    /** Returns whether the driver answers Unprepared with a PREPARE and the same id, whatever id that yields. */
    boolean retriesWithOldId(boolean isInBatch) {
        return this == NODE_JS || this == LEGACY_JAVA || (this == PYTHON && isInBatch);
    }

    /** Returns whether the driver stores the result columns of a PREPARE under its old id even after an id mismatch. */
    boolean storesColumnsUnderOldId() {
        return this == PYTHON;
    }

    /** Returns what an application has to do once a prepared statement's id cannot be used. */
    String getPrepareAdvice() {
        return this == NODE_JS
                ? "call client.metadata.clearPrepared() or restart the client"
                : "prepare the statement again";
    }
}
