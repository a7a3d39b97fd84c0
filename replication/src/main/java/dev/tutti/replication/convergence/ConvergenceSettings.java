package dev.tutti.replication.convergence;

/** The settings of anti-entropy. */
public record ConvergenceSettings(boolean enabled) {
    public static final ConvergenceSettings DEFAULT = new ConvergenceSettings(true);
}
