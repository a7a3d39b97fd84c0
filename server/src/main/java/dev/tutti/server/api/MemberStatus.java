package dev.tutti.server.api;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One member of the cluster.
 *
 * @param hostId unchanged by a new address or a replacement; null if the reporting node runs b18cc03
 * @param membership its state in the cluster metadata, such as NORMAL or LEAVING
 * @param isUp whether the reporting node's failure detector considers it alive
 * @param ownership the share of ranges that it replicates, from 0 to 1, in the keyspace where that is largest
 * @param report null if the member did not answer in time
 */
public record MemberStatus(
        String address,
        @JsonProperty(required = false) @Nullable UUID hostId,
        String rack,
        String membership,
        boolean isUp,
        double ownership,
        @Nullable NodeReport report) {
    /** Compares with a member of another status: by hostId if both have one, and otherwise by address. */
    public boolean isSameMember(MemberStatus other) {
        return (hostId != null && other.hostId != null) ? hostId.equals(other.hostId) : address.equals(other.address);
    }
}
