package dev.cordon.runtime.symbolic;

/** A stand-in for an object that the real reader shares between reads, so that the result of {@code ==} is unknown. */
public interface SharedValue {}
