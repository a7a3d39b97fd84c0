package dev.tutti.replication.request.write;

/** Restricts the replicas that get one write, and records which of them have it. */
public interface DeliveryTracker {
    /** Withholds the write from no replica, and records nothing. */
    DeliveryTracker NONE = new DeliveryTracker() {
        @Override
        public boolean isWithheldFrom(int nodeId) {
            return false;
        }

        @Override
        public void recordAcknowledgement(int nodeId) {}
    };

    /** Returns whether the replica must get neither the write nor a hint of it. One that has admitted it first is not asked about. */
    boolean isWithheldFrom(int nodeId);

    /** Also called for the acknowledgements that arrive after the write's outcome. */
    void recordAcknowledgement(int nodeId);
}
