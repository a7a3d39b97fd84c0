package dev.tutti.server.runtime;

/**
 * What one iteration of a {@link LoopThread} took.
 *
 * @param cpuNanos its CPU time, without that of polling in vain
 * @param workNanos the part spent in handlers and tasks, which larger batches would not save
 * @param idleNanos the wait for work with which it began
 * @param lostNanos the time for which the thread did not sleep, and had no processor
 * @param hasTasksLeft whether tasks that requests may wait for are still queued
 */
record Iteration(long endNanos, long cpuNanos, long workNanos, long idleNanos, long lostNanos, boolean hasTasksLeft) {}
