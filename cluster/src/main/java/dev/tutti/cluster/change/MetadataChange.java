package dev.tutti.cluster.change;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;

/**
 * A command in the metadata log. Its {@code JsonTypeName}, by default its class's simple name, is part of the stored
 * and wire formats.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
@JsonSubTypes({
    @JsonSubTypes.Type(SchemaChange.CreateKeyspace.class),
    @JsonSubTypes.Type(SchemaChange.AlterKeyspace.class),
    @JsonSubTypes.Type(SchemaChange.DropKeyspace.class),
    @JsonSubTypes.Type(SchemaChange.CreateTable.class),
    @JsonSubTypes.Type(SchemaChange.AddColumns.class),
    @JsonSubTypes.Type(SchemaChange.DropColumns.class),
    @JsonSubTypes.Type(SchemaChange.AlterTableOptions.class),
    @JsonSubTypes.Type(SchemaChange.InheritDeletions.class),
    @JsonSubTypes.Type(SchemaChange.CorrectCreationTimes.class),
    @JsonSubTypes.Type(SchemaChange.TruncateTable.class),
    @JsonSubTypes.Type(SchemaChange.DropTable.class),
    @JsonSubTypes.Type(TypeChange.CreateType.class),
    @JsonSubTypes.Type(TypeChange.AddField.class),
    @JsonSubTypes.Type(TypeChange.RenameFields.class),
    @JsonSubTypes.Type(TypeChange.DropType.class),
    @JsonSubTypes.Type(RoleChange.CreateRole.class),
    @JsonSubTypes.Type(RoleChange.CreateRoleWithPermissions.class),
    @JsonSubTypes.Type(RoleChange.AlterRole.class),
    @JsonSubTypes.Type(RoleChange.DropRole.class),
    @JsonSubTypes.Type(RoleChange.GrantPermissions.class),
    @JsonSubTypes.Type(RoleChange.RevokePermissions.class),
    @JsonSubTypes.Type(ConfirmEpochApplied.class),
    @JsonSubTypes.Type(RecordStatement.class),
    @JsonSubTypes.Type(RetainBatches.class),
    @JsonSubTypes.Type(IntentChange.BeginIntent.class),
    @JsonSubTypes.Type(IntentChange.EndIntent.class),
    @JsonSubTypes.Type(RingChange.Join.class),
    @JsonSubTypes.Type(RingChange.Activate.class),
    @JsonSubTypes.Type(RingChange.Replace.class),
    @JsonSubTypes.Type(RingChange.Relocate.class),
    @JsonSubTypes.Type(RingChange.SetRack.class),
    @JsonSubTypes.Type(RingChange.Decommission.class),
    @JsonSubTypes.Type(RingChange.RemoveNode.class),
    @JsonSubTypes.Type(RingChange.ReportRebuilt.class),
    @JsonSubTypes.Type(RingChange.RecordCertificate.class),
    @JsonSubTypes.Type(RingChange.RecordDataLoss.class),
    @JsonSubTypes.Type(RingChange.ClearDataLosses.class),
    @JsonSubTypes.Type(RingChange.CancelMove.class),
    @JsonSubTypes.Type(RingChange.DemoteNodes.class),
    @JsonSubTypes.Type(RingChange.ExcludeNodes.class),
    @JsonSubTypes.Type(RingChange.IncludeNode.class),
    @JsonSubTypes.Type(RingChange.ReportBootstrapped.class),
    @JsonSubTypes.Type(RingChange.RefreshAcceptors.class)
})
public sealed interface MetadataChange
        permits SchemaChange,
                RoleChange,
                RingChange,
                ConfirmEpochApplied,
                IntentChange,
                RecordStatement,
                RetainBatches {}
