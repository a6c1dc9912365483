package dev.cordon.bytecode;

import java.io.PrintWriter;
import java.io.Writer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.MessageFormatter;

/** Formats each message of Hadoop's default level, INFO, even if {@code delegate} drops it, since formatting calls job code. */
@SuppressWarnings("serial")
public final class PinnedLogger extends LegacyAbstractLogger {
    private final transient Logger delegate;

    PinnedLogger(Logger delegate) {
        this.delegate = delegate;
        name = delegate.getName();
    }

    @Override
    public boolean isTraceEnabled() {
        return false;
    }

    @Override
    public boolean isDebugEnabled() {
        return false;
    }

    @Override
    public boolean isInfoEnabled() {
        return true;
    }

    @Override
    public boolean isWarnEnabled() {
        return true;
    }

    @Override
    public boolean isErrorEnabled() {
        return true;
    }

    @Override
    protected @Nullable String getFullyQualifiedCallerName() {
        return null;
    }

    @Override
    protected void handleNormalizedLoggingCall(
            Level level,
            @Nullable Marker marker,
            @Nullable String pattern,
            Object @Nullable [] arguments,
            @Nullable Throwable throwable) {
        String message = MessageFormatter.basicArrayFormat(pattern, arguments);
        if (level == Level.ERROR) {
            delegate.error(message, throwable);
        } else if (level == Level.WARN && delegate.isWarnEnabled()) {
            delegate.warn(message, throwable);
        } else if (throwable != null) {
            throwable.printStackTrace(new PrintWriter(Writer.nullWriter()));
        }
    }
}
