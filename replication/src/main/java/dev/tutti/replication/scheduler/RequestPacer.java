package dev.tutti.replication.scheduler;

/** Tells how much room live requests leave for background ones. Confined to one shard's loop. */
public interface RequestPacer {
    /** For a service without a scheduler. */
    RequestPacer UNLIMITED = new RequestPacer() {
        @Override
        public void recordLiveRequest() {}

        @Override
        public void recordRefusal() {}

        @Override
        public double useShare() {
            return Double.POSITIVE_INFINITY;
        }
    };

    /** Records a read or write that is not background work. */
    void recordLiveRequest();

    /** Records that the shard has refused a request for lack of capacity. */
    void recordRefusal();

    /** Records that background requests run, and returns their share: at most 2, or infinite without live traffic. */
    double useShare();
}
