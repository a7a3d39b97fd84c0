package dev.tutti.cluster.schema;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.tutti.cluster.change.ChangeFailedException.Reason;
import java.util.List;

/** How a {@link SchemaStatement} ended. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
@JsonSubTypes({
    @JsonSubTypes.Type(SchemaChangeOutcome.Applied.class),
    @JsonSubTypes.Type(SchemaChangeOutcome.Unchanged.class),
    @JsonSubTypes.Type(SchemaChangeOutcome.Rejected.class),
    @JsonSubTypes.Type(SchemaChangeOutcome.Unavailable.class),
    @JsonSubTypes.Type(SchemaChangeOutcome.Unknown.class)
})
public sealed interface SchemaChangeOutcome {
    /** The change is decided and in force. */
    record Applied(List<String> warnings) implements SchemaChangeOutcome {}

    /** IF [NOT] EXISTS found nothing to change, and the state that it found is in force. */
    record Unchanged(List<String> warnings) implements SchemaChangeOutcome {}

    /** The request has no effect and never will, and another node would reject it too. */
    record Rejected(Reason reason, String message) implements SchemaChangeOutcome {}

    /** The request has no effect and never will. It may succeed once more nodes answer. */
    record Unavailable(int requiredCount, int aliveCount, String message) implements SchemaChangeOutcome {}

    /** The change may have been decided, by this request or by an earlier attempt of it, or may be decided later. */
    record Unknown(String message) implements SchemaChangeOutcome {}
}
