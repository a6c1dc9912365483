package dev.cordon.runtime.avro;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Stands in for the interface of the same name. */
public interface GenericArray<T extends @Nullable Object> extends List<T> {}
