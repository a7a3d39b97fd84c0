package dev.tutti.server.config;

/**
 * Hinted handoff.
 *
 * @param maxBytes the memory for hints on each shard
 */
public record HintSettings(boolean isEnabled, long maxBytes) {}
