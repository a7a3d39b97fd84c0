package dev.tutti.simulator.trace;

import org.jspecify.annotations.Nullable;
import org.slf4j.ILoggerFactory;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.MessageFormatter;
import org.slf4j.helpers.NOP_FallbackServiceProvider;

/** Binds SLF4J to the current thread's {@link Trace}. Without one, logging is off. */
public final class TraceLoggerProvider extends NOP_FallbackServiceProvider {
    @Override
    public ILoggerFactory getLoggerFactory() {
        return TraceLogger::new;
    }

    private static final class TraceLogger extends LegacyAbstractLogger {
        private static final long serialVersionUID = 1;

        TraceLogger(String className) {
            name = className.substring(className.lastIndexOf('.') + 1);
        }

        @Override
        public boolean isTraceEnabled() {
            return Trace.isEnabled(Level.TRACE);
        }

        @Override
        public boolean isDebugEnabled() {
            return Trace.isEnabled(Level.DEBUG);
        }

        @Override
        public boolean isInfoEnabled() {
            return Trace.isEnabled(Level.INFO);
        }

        @Override
        public boolean isWarnEnabled() {
            return Trace.isEnabled(Level.WARN);
        }

        @Override
        public boolean isErrorEnabled() {
            return Trace.isEnabled(Level.ERROR);
        }

        @Override
        protected @Nullable String getFullyQualifiedCallerName() {
            return null;
        }

        @Override
        protected void handleNormalizedLoggingCall(
                Level level, Marker marker, String pattern, Object[] arguments, @Nullable Throwable failure) {
            Trace.addLine(name + ": " + MessageFormatter.basicArrayFormat(pattern, arguments)
                    + (failure == null ? "" : " (" + failure + ")"));
        }
    }
}
