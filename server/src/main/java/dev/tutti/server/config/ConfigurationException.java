package dev.tutti.server.config;

/** The operator's configuration is invalid. The message names the key and is complete without a stack trace. */
public final class ConfigurationException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public ConfigurationException(String message) {
        super(message);
    }

    public ConfigurationException(String message, Throwable cause) {
        super(message, cause);
    }
}
