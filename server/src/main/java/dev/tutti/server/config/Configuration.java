package dev.tutti.server.config;

import dev.tutti.cql.CqlSettings;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A node's validated configuration. docs/configuration.md lists the keys. */
public record Configuration(
        NodeOptions node,
        InternodeSettings internode,
        ClientSettings client,
        AdminSettings admin,
        SecuritySettings security,
        CqlSettings cql) {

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
        values.putAll(overrides);
        var binder = new SettingsBinder(values);
        Configuration configuration = bind(binder);
        binder.requireKnownKeys();
        configuration.requireProtectionBeyondLoopback();
        return configuration;
    }

    /** Returns every key with its default value in this process. */
    public static Map<String, String> getDefaultsByKey() {
        var binder = new SettingsBinder(Map.of());
        var _ = bind(binder);
        return binder.getDefaultsByKey();
    }

    private static Configuration bind(SettingsBinder binder) {
        return new Configuration(
                binder.bind("", NodeOptions.DEFAULTS),
                binder.bind("internode.", InternodeSettings.DEFAULTS),
                binder.bind("client.", ClientSettings.DEFAULTS),
                binder.bind("admin.", AdminSettings.DEFAULTS),
                binder.bind("security.", SecuritySettings.DEFAULTS),
                binder.bind("cql.", CqlSettings.DEFAULTS));
    }

    private void requireProtectionBeyondLoopback() {
        if (!node.isLoopback() && !node.insecure() && !security.protectsAllPorts()) {
            throw new ConfigurationException("listen_address=" + node.listenAddress()
                    + " is not a loopback address, so the node needs security.credentials_directory with TLS on."
                    + " Create credentials with `tutti init`, or pass --insecure on a trusted network");
        }
    }
}
