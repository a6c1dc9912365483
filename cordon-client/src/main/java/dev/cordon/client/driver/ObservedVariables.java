package dev.cordon.client.driver;

import com.google.common.collect.ForwardingMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Stands in for {@code System.getenv()}. A lookup is a read of one variable, and any other use a read of all. */
final class ObservedVariables extends ForwardingMap<String, String> {
    private final ExternalAccesses accesses;

    ObservedVariables(ExternalAccesses accesses) {
        this.accesses = accesses;
    }

    @Override
    public @Nullable String get(@Nullable Object name) {
        if (name instanceof String text && !text.isEmpty()) {
            accesses.recordEnvironmentVariable(text);
        }
        return System.getenv().get(name);
    }

    @Override
    public boolean containsKey(@Nullable Object name) {
        return get(name) != null;
    }

    @Override
    protected Map<String, String> delegate() {
        accesses.recordEnvironmentVariable("");
        return System.getenv();
    }
}
