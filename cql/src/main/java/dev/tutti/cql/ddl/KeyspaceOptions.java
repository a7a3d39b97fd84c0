package dev.tutti.cql.ddl;

import dev.tutti.cluster.metadata.Replication;
import dev.tutti.cql.parser.CqlParser.PropertyContext;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.schema.SchemaCatalog;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The WITH clause of CREATE or ALTER KEYSPACE.
 *
 * @param replication has the factor 1 unless hasFactor
 * @param mayLowerFactor false if the factor is absent, or is only NetworkTopologyStrategy's default for data centers
 *     that have none
 */
record KeyspaceOptions(Replication replication, boolean hasFactor, boolean mayLowerFactor) {
    private static final String FACTOR_OPTION = "replication_factor";

    /** Returns null if the clause has no replication option. */
    static @Nullable KeyspaceOptions parse(List<PropertyContext> clause, String dataCenter) {
        var properties = new Properties(clause, List.of("replication", "durable_writes"));
        if (Boolean.FALSE.equals(properties.findBoolean("durable_writes"))) {
            throw CqlException.unsupported("durable_writes = false");
        }
        Map<String, String> options = properties.findMap("replication");
        if (options == null) {
            return null;
        }
        String className = String.valueOf(options.remove("class"));
        String factor = options.remove(FACTOR_OPTION);
        Replication.Strategy strategy = switch (className.replace(SchemaCatalog.STRATEGY_PACKAGE, "")) {
            case "SimpleStrategy" -> Replication.Strategy.SIMPLE;
            case "NetworkTopologyStrategy" -> Replication.Strategy.NETWORK_TOPOLOGY;
            default ->
                throw CqlException.configuration(
                        "The replication class must be NetworkTopologyStrategy or SimpleStrategy, not " + className);
        };
        boolean mayLowerFactor = factor != null;
        if (strategy == Replication.Strategy.NETWORK_TOPOLOGY) {
            if (options.size() > 1) {
                throw CqlException.unsupported("a second data center: " + options.keySet());
            }
            mayLowerFactor = options.containsKey(dataCenter);
            factor = mayLowerFactor ? options.remove(dataCenter) : factor;
        }
        if (!options.isEmpty()) {
            throw CqlException.configuration("Unrecognized options " + options.keySet() + " of " + className
                    + "; this cluster's data center is " + dataCenter);
        }
        return new KeyspaceOptions(
                new Replication(strategy, factor == null ? 1 : parseFactor(factor)), factor != null, mayLowerFactor);
    }

    private static int parseFactor(String text) {
        int factor = text.matches("\\d{1,9}") ? Integer.parseInt(text) : 0;
        if (factor < 1 || factor > Replication.MAX_FACTOR) {
            throw CqlException.configuration(
                    "The replication factor must be between 1 and " + Replication.MAX_FACTOR + ", not " + text);
        }
        return factor;
    }
}
