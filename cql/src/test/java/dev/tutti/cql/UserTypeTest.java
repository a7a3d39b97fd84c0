package dev.tutti.cql;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.ProtocolConstants;
import com.datastax.oss.protocol.internal.request.Execute;
import com.datastax.oss.protocol.internal.request.Register;
import com.datastax.oss.protocol.internal.request.query.QueryOptions;
import com.datastax.oss.protocol.internal.response.error.Unprepared;
import com.datastax.oss.protocol.internal.response.event.SchemaChangeEvent;
import com.datastax.oss.protocol.internal.response.result.Prepared;
import com.datastax.oss.protocol.internal.response.result.Rows;
import com.datastax.oss.protocol.internal.response.result.Void;
import dev.tutti.cluster.metadata.TypeGraph;
import dev.tutti.cql.types.NativeType;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UserTypeTest {
    private static final String JAVA_DRIVER = "Apache Cassandra Java Driver";
    private static final String NODE_DRIVER = "Apache Cassandra Node.js Driver";
    private static final String UPDATE = "UPDATE t SET v = ? WHERE k = 1 AND c = {x: 1}";

    private final TestNode node = new TestNode();
    private final TestClient client = node.connect();

    @BeforeEach
    void createSchema() {
        client.run(
                "CREATE TYPE point (x int, y int)",
                "CREATE TYPE shape (name text, corners list<frozen<point>>, origin frozen<point>)",
                "CREATE TABLE t (k int, c frozen<point>, v frozen<point>, s frozen<shape>, e set<frozen<point>>,"
                        + " PRIMARY KEY (k, c))");
    }

    private static ByteBuffer encodeFields(int... fields) {
        ByteBuffer value = ByteBuffer.allocate(2 * Integer.BYTES * fields.length);
        for (int field : fields) {
            value.putInt(Integer.BYTES).putInt(field);
        }
        return value.flip();
    }

    @Test
    void hasNoWritetimeOrTtlForNullFieldOfFrozenValue() {
        client.run("INSERT INTO t (k, c, s) VALUES (1, {x: 1}, {origin: {x: 1}}) USING TTL 100");

        assertThat(client.select("SELECT writetime(s.name), ttl(s.name), ttl(s.origin.y), ttl(s.origin.x) FROM t"))
                .containsExactly("null null null 100");
    }

    @Test
    void comparesTtlListsWithNullItems() {
        client.run(
                "CREATE TABLE p (k int PRIMARY KEY, v point)",
                "UPDATE p USING TTL 100 SET v.x = 1 WHERE k = 1",
                "UPDATE p USING TTL 200 SET v.y = 1 WHERE k = 2");

        assertThat(client.select("SELECT toJson(min(ttl(v))), toJson(max(ttl(v))) FROM p"))
                .containsExactly("'[null, 200]' '[100, null]'");
    }

    @Test
    void refusesToAddNonFrozenColumnWithNonFrozenCollectionField() {
        assertThat(client.getError("ALTER TABLE t ADD n shape"))
                .startsWith("INVALID")
                .contains("frozen<shape>");
    }

    @Test
    void describesExecutableSchemaAfterCollectionIsAddedToTypeOfNonFrozenColumn() {
        client.run(
                "CREATE TYPE device (name text)",
                "CREATE TABLE players (k int PRIMARY KEY, output device)",
                "ALTER TYPE device ADD presets list<int>");
        List<String> statements = Stream.of("TYPE device", "TABLE players")
                .map(object -> client.select("DESCRIBE " + object).getFirst())
                .map(row -> row.substring(row.indexOf("CREATE"), row.lastIndexOf(';'))
                        .replace("''", "'"))
                .toList();

        client.run("DROP TABLE players", "DROP TYPE device");
        statements.forEach(client::run);
    }

    @Test
    void readsNestedValuesAndTheirFields() {
        client.run("INSERT INTO t (k, c, s) VALUES (1, (1, 2), {origin: {y: 4}, corners: [{x: 3}], name: 'a'})");

        assertThat(client.select("SELECT s, s.origin.y, c.x, v.x FROM t"))
                .containsExactly("{name:'a',corners:[{x:3,y:NULL}],origin:{x:NULL,y:4}} 4 1 null");
    }

    @Test
    void sortsKeysByFieldWithNullFirst() {
        for (String key : List.of("{x: 1, y: 0}", "{x: 1}", "{y: 5}", "{x: -1, y: 9}", "{x: null}")) {
            client.run("INSERT INTO t (k, c) VALUES (1, " + key + ")");
        }

        assertThat(client.select("SELECT c.x, c.y FROM t"))
                .containsExactly("null null", "null 5", "-1 9", "1 null", "1 0");
    }

    @Test
    void keepsKeysAndElementsEqualAcrossAnAddedField() {
        client.run(
                "INSERT INTO t (k, c, e) VALUES (1, {x: 1, y: 2}, {{x: 5}, {x: 6}})",
                "ALTER TYPE point ADD z decimal",
                "UPDATE t SET e = e - {{x: 5}} WHERE k = 1 AND c = {x: 1, y: 2}",
                "INSERT INTO t (k, c) VALUES (1, {x: 1, y: 2, z: 1.50})");

        assertThat(client.select("SELECT c.z, e FROM t")).containsExactly("null {{x:6,y:NULL,z:NULL}}", "1.50 null");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            CREATE TYPE point (a int) | type ks.point already exists
            CREATE TYPE u (a int, a text) | duplicate field a
            CREATE TYPE u (a frozen<missing>) | Unknown type ks.missing
            CREATE TYPE u (a frozen<other.point>) | cannot use type point of keyspace other
            CREATE TYPE u (a point) | non-frozen user-defined type: use frozen<point>
            CREATE TYPE int (a int) | built-in type
            CREATE TYPE system.u (a int) | not user-modifiable
            CREATE TABLE u (k int PRIMARY KEY, v shape) | the column needs the type frozen<shape>
            ALTER TABLE t ADD w set<point> | not allowed inside collections
            ALTER TYPE point ADD x int | duplicate field x
            ALTER TYPE point ADD z frozen<shape> | cannot contain itself
            ALTER TYPE point ADD z frozen<list<duration>> | cannot add a duration
            ALTER TYPE point RENAME x TO y | duplicate field y
            ALTER TYPE point RENAME z TO w | has no field z
            ALTER TYPE point ALTER x TYPE bigint | cannot be changed
            ALTER TYPE missing ADD z int | does not exist
            DROP TYPE point | used by the types [shape]
            DROP TYPE shape | used by the tables [t]
            INSERT INTO t (k, c) VALUES (1, {z: 1}) | Unknown field z
            INSERT INTO t (k, c) VALUES (1, {1, 2}) | expected {field: value, ...}
            UPDATE t SET v.x = 1 WHERE k = 1 AND c = {x: 1} | Only a field of a non-frozen user-defined type
            SELECT k.x FROM t | Cannot select field x of k
            """)
    void refusesWithTheCause(String statement, String expectedMessage) {
        assertThat(client.getError(statement)).contains(expectedMessage);
    }

    @Test
    void ignoresConflictsOnRequest() {
        client.run(
                "CREATE TYPE IF NOT EXISTS point (a int)",
                "ALTER TYPE point ADD IF NOT EXISTS x text",
                "ALTER TYPE point RENAME IF EXISTS a TO b AND x TO y AND y TO x",
                "ALTER TYPE IF EXISTS missing ADD x int",
                "DROP TYPE IF EXISTS missing");

        assertThat(client.select("SELECT type_name, field_names, field_types FROM system_schema.types"))
                .containsExactly(
                        "'point' ['y','x'] ['int','int']",
                        "'shape' ['name','corners','origin'] ['text','list<frozen<point>>','frozen<point>']");
    }

    @Test
    void quotesTypeNamedEmptyForDrivers() {
        client.run(
                "CREATE TYPE empty (a int)",
                "CREATE TYPE not_empty (a frozen<empty>)",
                "CREATE TABLE boxes (k int PRIMARY KEY, content map<frozen<empty>, frozen<not_empty>>)");

        assertThat(client.select("SELECT type FROM system_schema.columns"))
                .contains("'map<frozen<\"empty\">, frozen<not_empty>>'");
        assertThat(client.select("SELECT field_types FROM system_schema.types")).contains("['frozen<\"empty\">']");
    }

    @Test
    void changesFieldsOfNonFrozenColumnSeparately() {
        client.run(
                "CREATE TYPE place (city text, zip int)",
                "CREATE TABLE homes (k int PRIMARY KEY, p place)",
                "INSERT INTO homes (k, p) VALUES (1, {city: 'a', zip: 1}) USING TIMESTAMP 10",
                "ALTER TYPE place ADD floor int",
                "UPDATE homes USING TIMESTAMP 20 SET p.floor = 3, p.city = null WHERE k = 1");

        assertThat(client.select("SELECT p, p.zip, writetime(p.floor), writetime(p.city) FROM homes"))
                .containsExactly("{city:NULL,zip:1,floor:3} 1 20 null");
        client.run("UPDATE homes SET p = {city: 'b'} WHERE k = 1");
        assertThat(client.select("SELECT p FROM homes")).containsExactly("{city:'b',zip:NULL,floor:NULL}");
        client.run("DELETE p.city FROM homes WHERE k = 1");
        assertThat(client.select("SELECT p FROM homes")).containsExactly("null");
        assertThat(client.getError("DROP TYPE place")).contains("used by the tables [homes]");
    }

    @Test
    void takesNoNativeTypeForAUserDefinedOne() {
        for (NativeType type : NativeType.values()) {
            assertThat(TypeGraph.findReferences(type.toString())).isEmpty();
        }
    }

    @Test
    void refusesANewFieldThatWouldChangeTokens() {
        client.run("CREATE TABLE keyed (k frozen<shape> PRIMARY KEY)");

        assertThat(client.getError("ALTER TYPE point ADD z int")).contains("partition key of the tables [keyed]");
    }

    @Test
    void limitsDepthAndExpansionWhenAnInnerTypeGrows() {
        client.run("CREATE TYPE deep1 (a int)", "CREATE TYPE wide1 (a int)");
        for (int depth = 2; depth <= 32; depth++) {
            client.run("CREATE TYPE deep" + depth + " (a frozen<deep" + (depth - 1) + ">)");
        }
        for (int depth = 2; depth <= 11; depth++) {
            String inner = "frozen<wide" + (depth - 1) + ">";
            client.run("CREATE TYPE wide" + depth + " (a " + inner + ", b " + inner + ")");
        }

        assertThat(client.getError("ALTER TYPE deep1 ADD b set<int>")).contains("deep32: nestingDepth=33");
        assertThat(client.getError("ALTER TYPE wide1 ADD b frozen<shape>")).contains("exceeds the limit of 65535");
        assertThat(client.getError("SELECT " + "(wide11) null, ".repeat(100) + "k FROM t"))
                .contains("Expanded length");
    }

    @Test
    void describesTypesBeforeTheirUsers() {
        client.run("CREATE TYPE \"Zone\" (\"from\" int)", "ALTER TYPE point ADD zone frozen<\"Zone\">");

        assertThat(client.select("DESCRIBE KEYSPACE ks"))
                .map(row -> row.split(" ", -1)[2])
                .containsExactly("'ks'", "'\"Zone\"'", "'point'", "'shape'", "'t'");
        assertThat(client.select("DESCRIBE TYPE \"Zone\"").getFirst())
                .endsWith("'CREATE TYPE ks.\"Zone\" (\n    \"from\" int\n);'");
    }

    @Test
    void announcesChanges() {
        TestClient listener = node.connect();
        listener.call(new Register(List.of("SCHEMA_CHANGE")));

        client.run("CREATE TYPE u (a int)", "ALTER TYPE u ADD b int", "DROP TYPE u");

        assertThat(listener.receiveAll())
                .map(SchemaChangeEvent.class::cast)
                .map(event -> event.changeType + " " + event.target + " " + event.object)
                .containsExactly("CREATED TYPE u", "UPDATED TYPE u", "DROPPED TYPE u");
    }

    @Test
    void sendsNewFieldsWithTheResultsOfAnOutdatedStatement() {
        TestClient java = node.connect(node.service, JAVA_DRIVER);
        Prepared outdated = java.prepare("SELECT s FROM t");
        client.run("ALTER TYPE point ADD z int", "INSERT INTO t (k, c, s) VALUES (1, {x: 1}, {origin: {z: 3}})");

        var rows = (Rows) java.call(TestClient.createExecute(outdated));

        assertThat(TestClient.formatRows(rows, rows.getMetadata().columnSpecs))
                .containsExactly("{name:NULL,corners:[],origin:{x:NULL,y:NULL,z:3}}");
        assertThat(client.call(TestClient.createExecute(outdated))).isInstanceOf(Unprepared.class);
    }

    @Test
    void keepsTheJavaDriversStatementsAcrossAnAddedFieldAndARestart() {
        Prepared outdated = client.prepare(UPDATE);
        client.run("ALTER TYPE point ADD z int");
        TestClient java = node.connect(node.createService(CqlSettings.DEFAULTS), JAVA_DRIVER);

        assertThat(java.call(TestClient.createExecute(outdated, encodeFields(1, 2))))
                .isInstanceOf(Unprepared.class);
        assertThat(java.prepare(UPDATE).preparedQueryId).isEqualTo(outdated.preparedQueryId);
        assertThat(java.call(TestClient.createExecute(outdated, encodeFields(1, 2))))
                .isInstanceOf(Void.class);
        assertThat(client.select("SELECT v FROM t")).containsExactly("{x:1,y:2,z:NULL}");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "DataStax Python Driver", NODE_DRIVER})
    void refusesAValueFromWhichTheDriverMayHaveDroppedANewField(String driverName) {
        TestClient other = node.connect(node.service, driverName);
        Prepared outdated = other.prepare(UPDATE);
        client.run("ALTER TYPE point ADD z int");

        assertThat(other.call(TestClient.createExecute(outdated, encodeFields(1, 2))))
                .isInstanceOf(Unprepared.class);
        assertThat(other.prepare(UPDATE).preparedQueryId).isNotEqualTo(outdated.preparedQueryId);
        assertThat(other.call(TestClient.createExecute(outdated, encodeFields(1, 2, 3))))
                .isInstanceOf(Void.class);
    }

    @Test
    void refusesValuesBoundBeforeFieldsWereRenamedAndEndsTheRetriesOfNodeJs() {
        String update = "UPDATE t SET s = ? WHERE k = 1 AND c = {x: 1}";
        TestClient nodeJs = node.connect(node.service, NODE_DRIVER);
        var execute = new Execute(
                nodeJs.prepare(update).preparedQueryId,
                new QueryOptions(
                        ProtocolConstants.ConsistencyLevel.QUORUM,
                        List.of(encodeFields()),
                        Map.of(),
                        false,
                        -1,
                        null,
                        ProtocolConstants.ConsistencyLevel.SERIAL,
                        QueryOptions.NO_DEFAULT_TIMESTAMP,
                        null,
                        QueryOptions.NO_NOW_IN_SECONDS));
        client.run("ALTER TYPE point RENAME x TO y AND y TO x");

        assertThat(node.connect(node.service, JAVA_DRIVER).call(execute)).isInstanceOf(Unprepared.class);
        assertThat(TestClient.formatError(nodeJs.call(execute))).contains("clearPrepared");
    }
}
