package dev.tutti.cluster.placement;

/** One slot of one range's preference list. */
record Position(int range, int slot) {}
