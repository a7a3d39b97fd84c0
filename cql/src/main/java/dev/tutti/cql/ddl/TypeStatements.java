package dev.tutti.cql.ddl;

import dev.tutti.cluster.change.TypeChange;
import dev.tutti.cluster.metadata.TypeMetadata.Field;
import dev.tutti.cql.execution.Plan;
import dev.tutti.cql.parser.CqlParser.AddFieldContext;
import dev.tutti.cql.parser.CqlParser.AlterTypeContext;
import dev.tutti.cql.parser.CqlParser.CreateTypeContext;
import dev.tutti.cql.parser.CqlParser.DropTypeContext;
import dev.tutti.cql.parser.CqlParser.FieldDefinitionContext;
import dev.tutti.cql.parser.CqlParser.IdentifierContext;
import dev.tutti.cql.parser.CqlParser.RenameFieldsContext;
import dev.tutti.cql.parser.CqlParser.TableNameContext;
import dev.tutti.cql.parser.StatementParser;
import dev.tutti.cql.parser.Syntax;
import dev.tutti.cql.parser.TypeResolver;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.protocol.ErrorCode;
import dev.tutti.cql.protocol.SchemaEvent;
import dev.tutti.cql.schema.TableDefinition;
import dev.tutti.cql.term.Compilation;
import dev.tutti.cql.types.NativeType;
import dev.tutti.cql.types.UserType;
import java.util.List;
import org.antlr.v4.runtime.ParserRuleContext;

/** Compiles CREATE, ALTER and DROP TYPE. The cluster decides whether the type exists and what depends on it. */
public final class TypeStatements {
    private final Compilation compilation;
    private final ParserRuleContext statement;
    private final String keyspaceName;
    private final String typeName;

    private TypeStatements(Compilation compilation, ParserRuleContext statement) {
        this.compilation = compilation;
        this.statement = statement;
        TableNameContext name = statement.getRuleContext(TableNameContext.class, 0);
        keyspaceName = compilation.resolveKeyspaceName(name.keyspace);
        typeName = Syntax.getName(name.name);
    }

    public static Plan compileCreate(Compilation compilation, CreateTypeContext statement) {
        return new TypeStatements(compilation, statement).compileCreate(statement.fieldDefinition());
    }

    public static Plan compileAlter(Compilation compilation, AlterTypeContext statement) {
        var compiler = new TypeStatements(compilation, statement);
        return switch (statement.typeAlteration()) {
            case AddFieldContext add -> compiler.compileAdd(add);
            case RenameFieldsContext rename -> compiler.compileRename(rename);
            default -> throw CqlException.invalid("The type of a field cannot be changed");
        };
    }

    public static Plan compileDrop(Compilation compilation, DropTypeContext statement) {
        var compiler = new TypeStatements(compilation, statement);
        var change = new TypeChange.DropType(compiler.keyspaceName, compiler.typeName);
        return compiler.createPlan(change, SchemaEvent.Type.DROPPED, List.of());
    }

    private Plan compileCreate(List<FieldDefinitionContext> definitions) {
        if (TypeResolver.isBuiltIn(SchemaStatements.checkName(typeName, ErrorCode.INVALID))) {
            throw CqlException.syntax("The name " + typeName + " belongs to a built-in type");
        }
        List<Field> fields = definitions.stream().map(this::parseField).toList();
        return createPlan(
                new TypeChange.CreateType(keyspaceName, typeName, fields), SchemaEvent.Type.CREATED, List.of());
    }

    private Plan compileAdd(AddFieldContext add) {
        return createPlan(
                new TypeChange.AddField(
                        keyspaceName, typeName, parseField(add.fieldDefinition()), add.ifNotExists() != null),
                SchemaEvent.Type.UPDATED,
                List.of("Clients of the Python driver must prepare the statements that bind " + typeName + " again"));
    }

    private Plan compileRename(RenameFieldsContext rename) {
        List<TypeChange.Renaming> renamings = rename.renaming().stream()
                .map(pair -> new TypeChange.Renaming(parseFieldName(pair.oldName), parseFieldName(pair.newName)))
                .toList();
        return createPlan(
                new TypeChange.RenameFields(keyspaceName, typeName, renamings, rename.ifExists() != null),
                SchemaEvent.Type.UPDATED,
                List.of("Clients must prepare the statements that bind " + typeName + " again"));
    }

    private Field parseField(FieldDefinitionContext definition) {
        var type =
                TypeResolver.resolve(definition.type(), compilation.getCatalog().getTypes(keyspaceName));
        if (type instanceof UserType && type.isMultiCell()) {
            throw CqlException.invalid("A field cannot have a non-frozen user-defined type: use " + type.freeze());
        }
        if (type == NativeType.COUNTER) {
            throw CqlException.invalid("A field cannot be a counter");
        }
        // The printed form spells out implicit frozen<>, and must still be within the parser's nesting limit.
        StatementParser.parseType(type.toString());
        return new Field(parseFieldName(definition.identifier()), type.toString());
    }

    private static String parseFieldName(IdentifierContext identifier) {
        return TableDefinition.checkNameLength("Field", Syntax.getName(identifier));
    }

    private Plan createPlan(TypeChange change, SchemaEvent.Type eventType, List<String> warnings) {
        return new SchemaStatements(compilation)
                .createPlan(
                        change,
                        new SchemaEvent(eventType, SchemaEvent.Target.TYPE, keyspaceName, typeName),
                        SchemaStatements.getIgnoredReason(statement),
                        warnings);
    }
}
