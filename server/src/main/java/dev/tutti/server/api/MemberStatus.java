package dev.tutti.server.api;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One member of the cluster.
 *
 * @param hostId unchanged by a new address or a replacement
 * @param membership its state in the cluster metadata, such as NORMAL or LEAVING
 * @param isUp whether the reporting node's failure detector considers it alive
 * @param isExcluded whether it counts toward no majority in some range, since it was down
 * @param ownership the share of ranges that it replicates, from 0 to 1, in the keyspace where that is largest
 * @param report null if the member did not answer in time
 */
public record MemberStatus(
        String address,
        UUID hostId,
        String rack,
        String membership,
        boolean isUp,
        @JsonProperty(required = false) boolean isExcluded,
        double ownership,
        @Nullable NodeReport report) {
    /** Compares with a member of another status, whose address may differ. */
    public boolean isSameMember(MemberStatus other) {
        return hostId.equals(other.hostId);
    }
}
