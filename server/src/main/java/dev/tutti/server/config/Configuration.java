package dev.tutti.server.config;

import dev.tutti.cluster.ClusterSettings;
import dev.tutti.cluster.OperatorConfirmations;
import dev.tutti.cluster.version.ProtocolVersions;
import dev.tutti.cql.CqlSettings;
import dev.tutti.replication.NodeSettings;
import dev.tutti.replication.convergence.ConvergenceSettings;
import dev.tutti.replication.request.RequestSettings;
import dev.tutti.storage.StorageSettings;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A node's validated configuration. docs/reference/configuration.md lists the keys.
 *
 * @param explicitValues the keys that the operator set
 */
public record Configuration(
        NodeOptions node,
        InternodeSettings internode,
        ClientSettings client,
        AdminSettings admin,
        DiskSettings disk,
        BackupSettings backup,
        SecuritySettings security,
        CqlSettings cql,
        NodeSettings dataNode,
        Map<String, String> explicitValues) {

    /**
     * Loads the defaults, then file if there is one, then overrides.
     *
     * @param overrides dotted keys and their values, from {@code --set} and the other command-line options
     * @throws ConfigurationException if a key is unknown or a value is invalid
     */
    public static Configuration load(@Nullable Path file, Map<String, String> overrides) {
        var values = new LinkedHashMap<String, String>();
        if (file != null) {
            values.putAll(ConfigurationFile.readValues(file));
        }
        // Both keys name the replaced node, so the option overrides either one in the file.
        if (Boolean.parseBoolean(overrides.get("replace"))) {
            values.remove("replace_address");
        }
        values.putAll(overrides);
        var binder = new SettingsBinder(values);
        Configuration configuration = bind(binder, values);
        binder.requireKnownKeys();
        configuration.requireProtectionBeyondLoopback();
        return configuration;
    }

    /** Returns every key with its default value in this process. */
    public static Map<String, String> getDefaultsByKey() {
        var binder = new SettingsBinder(Map.of());
        var _ = bind(binder, Map.of());
        return binder.getDefaultsByKey();
    }

    /** Returns this configuration with further explicit values, and the defaults that follow from them. */
    public Configuration withOverrides(Map<String, String> overrides) {
        var values = new LinkedHashMap<>(explicitValues);
        values.putAll(overrides);
        return load(null, values);
    }

    private static Configuration bind(SettingsBinder binder, Map<String, String> values) {
        NodeOptions node = binder.bind("", NodeOptions.DEFAULTS);
        var memory = HeapDivision.ofThisProcess(node.getEffectiveShardCount());
        NodeSettings dataNode = bindDataNode(binder, values, node, memory);
        return new Configuration(
                node,
                binder.bind("internode.", InternodeSettings.DEFAULTS),
                binder.bind("client.", ClientSettings.DEFAULTS),
                binder.bind("admin.", AdminSettings.DEFAULTS),
                binder.bind("disk.", DiskSettings.DEFAULTS),
                binder.bind("backup.", BackupSettings.DEFAULTS),
                binder.bind("security.", SecuritySettings.DEFAULTS),
                binder.bind("cql.", memory.createCqlSettings(dataNode.cluster().maxClockOffset())),
                dataNode,
                Map.copyOf(values));
    }

    private static NodeSettings bindDataNode(
            SettingsBinder binder, Map<String, String> values, NodeOptions node, HeapDivision memory) {
        ClusterSettings cluster = binder.bind(
                "cluster.",
                ClusterSettings.DEFAULT.withNode(
                        node.rack(),
                        node.seeds(),
                        node.findReplacedAddress(),
                        node.trustTimedDiskProofs(),
                        new OperatorConfirmations(node.nodeIsStopped(), node.acceptDataLoss())),
                "confirmations",
                "rack",
                "seeds",
                "replacedAddress",
                "trustsTimedDiskProofs");
        if (!ProtocolVersions.SUPPORTED.contains(cluster.maxProtocolVersion())) {
            throw new ConfigurationException("cluster.max_protocol_version=" + cluster.maxProtocolVersion()
                    + " is unknown to this release, which speaks " + ProtocolVersions.SUPPORTED);
        }
        HintSettings hints = binder.bind("hints.", new HintSettings(true, memory.computeHintBytes()));
        RequestSettings requests = binder.bind(
                "requests.", memory.createRequestSettings(hints.isEnabled() ? hints.maxBytes() : 0), "maxHintBytes");
        // The cluster's range count is known only after joining; this first binding validates the values.
        var _ = bindStorage(binder, memory, cluster.rangeCount());
        return new NodeSettings(
                cluster,
                rangeCount -> bindStorage(new SettingsBinder(values), memory, rangeCount),
                binder.bind(
                        "anti_entropy.",
                        ConvergenceSettings.DEFAULT.withMaxClockOffset(cluster.maxClockOffset()),
                        "maxClockOffset"),
                requests);
    }

    private static StorageSettings bindStorage(SettingsBinder binder, HeapDivision memory, int rangeCount) {
        return binder.bind("storage.", memory.createStorageSettings(rangeCount), "rangeCount");
    }

    private void requireProtectionBeyondLoopback() {
        if (!node.isLoopback() && !node.insecure() && !security.protectsAllPorts()) {
            throw new ConfigurationException("listen_address=" + node.listenAddress()
                    + " is not a loopback address, so the node needs security.credentials_directory with TLS on."
                    + " Create credentials with `tutti init`, or pass --insecure on a trusted network");
        }
    }
}
