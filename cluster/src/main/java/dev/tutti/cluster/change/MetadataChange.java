package dev.tutti.cluster.change;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonSubTypes.Type;
import com.fasterxml.jackson.annotation.JsonTypeInfo;

/** A command in the metadata log. Its class's simple name is part of the stored and wire formats. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
@JsonSubTypes({
    @Type(SchemaChange.CreateKeyspace.class),
    @Type(SchemaChange.AlterKeyspace.class),
    @Type(SchemaChange.DropKeyspace.class),
    @Type(SchemaChange.CreateTable.class),
    @Type(SchemaChange.AddColumns.class),
    @Type(SchemaChange.DropColumns.class),
    @Type(SchemaChange.AlterTableOptions.class),
    @Type(SchemaChange.TruncateTable.class),
    @Type(SchemaChange.DropTable.class),
    @Type(RoleChange.CreateRole.class),
    @Type(RoleChange.AlterRole.class),
    @Type(RoleChange.DropRole.class),
    @Type(RoleChange.GrantRights.class),
    @Type(RoleChange.RevokeRights.class),
    @Type(RingChange.Join.class),
    @Type(RingChange.Replace.class),
    @Type(RingChange.Decommission.class),
    @Type(RingChange.RemoveNode.class),
    @Type(RingChange.CancelMove.class),
    @Type(RingChange.ReportFilled.class),
    @Type(RingChange.RefreshAcceptors.class)
})
public sealed interface MetadataChange permits SchemaChange, RoleChange, RingChange {}
