package dev.tutti.cql.term;

import static java.util.Objects.requireNonNull;

import dev.tutti.cql.execution.ColumnSpec;
import dev.tutti.cql.parser.CqlParser.MarkerContext;
import dev.tutti.cql.parser.Syntax;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.protocol.Wire;
import dev.tutti.cql.schema.Column;
import dev.tutti.cql.schema.Table;
import dev.tutti.cql.types.CqlType;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.antlr.v4.runtime.tree.ParseTree;

/** The bind variables of one statement, numbered in the order of their markers. Filled during compilation. */
public final class Variables {
    private final IdentityHashMap<MarkerContext, Integer> indexesByMarker = new IdentityHashMap<>();
    private final Map<Integer, ColumnSpec> specsByIndex = new TreeMap<>();
    private final Map<Column, Integer> indexesByPartitionKeyColumn = new LinkedHashMap<>();
    private int partitionKeyColumnCount;

    public Variables(ParseTree statement) {
        numberMarkers(statement);
        if (indexesByMarker.size() > Wire.MAX_SHORT_LENGTH) {
            throw CqlException.limitExceeded("Bind marker count", indexesByMarker.size(), Wire.MAX_SHORT_LENGTH);
        }
    }

    private void numberMarkers(ParseTree tree) {
        if (tree instanceof MarkerContext marker) {
            indexesByMarker.put(marker, indexesByMarker.size());
        }
        for (int index = 0; index < tree.getChildCount(); index++) {
            numberMarkers(tree.getChild(index));
        }
    }

    /** Gives a marker its type, and defaultName unless it has a name of its own. */
    Term declare(MarkerContext marker, Table table, String defaultName, CqlType type) {
        int index = requireNonNull(indexesByMarker.get(marker));
        String name = marker.identifier() == null ? defaultName : Syntax.getName(marker.identifier());
        specsByIndex.put(index, ColumnSpec.of(table, name, type));
        return new Term.Variable(index, type);
    }

    /** Notes that value is a partition key column's, so that drivers can route by it if it is a variable. */
    public void notePartitionKeyValue(Table table, Column column, Term value) {
        partitionKeyColumnCount = table.getPartitionKey().size();
        if (value instanceof Term.Variable variable) {
            indexesByPartitionKeyColumn.put(column, variable.index());
        }
    }

    /** Returns the variables that have been compiled so far. */
    public List<Term> listDeclaredTerms() {
        return specsByIndex.entrySet().stream()
                .<Term>map(entry ->
                        new Term.Variable(entry.getKey(), entry.getValue().type()))
                .toList();
    }

    public List<ColumnSpec> getSpecs() {
        if (specsByIndex.size() != indexesByMarker.size()) {
            throw CqlException.invalid("Bind markers are not allowed at this position");
        }
        return List.copyOf(specsByIndex.values());
    }

    /** Returns the index of each partition key column's variable, or nothing unless all have one. */
    public List<Integer> getPartitionKeyIndexes() {
        if (indexesByPartitionKeyColumn.size() != partitionKeyColumnCount || !ColumnSpec.haveOneTable(getSpecs())) {
            return List.of();
        }
        return indexesByPartitionKeyColumn.entrySet().stream()
                .sorted(Comparator.comparingInt(entry -> entry.getKey().position()))
                .map(Map.Entry::getValue)
                .toList();
    }
}
