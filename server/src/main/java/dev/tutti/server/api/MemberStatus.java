package dev.tutti.server.api;

import org.jspecify.annotations.Nullable;

/**
 * One member of the cluster.
 *
 * @param membership its state in the cluster metadata, such as NORMAL or LEAVING
 * @param isUp whether the reporting node's failure detector considers it alive
 * @param ownership the share of ranges that it replicates, from 0 to 1, in the keyspace where that is largest
 * @param report null if the member did not answer in time
 */
public record MemberStatus(
        String address,
        String rack,
        String membership,
        boolean isUp,
        double ownership,
        @Nullable NodeReport report) {}
