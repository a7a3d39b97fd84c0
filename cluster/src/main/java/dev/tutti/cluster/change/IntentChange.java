package dev.tutti.cluster.change;

import java.util.List;

/** Adds or removes a {@link dev.tutti.cluster.metadata.ChangeIntent}.  */
public sealed interface IntentChange extends MetadataChange {
    record BeginIntent(long id, int ownerId, List<List<String>> paths) implements IntentChange {}

    /** NOT_FOUND if the intent has ended already. */
    record EndIntent(long id) implements IntentChange {}
}
