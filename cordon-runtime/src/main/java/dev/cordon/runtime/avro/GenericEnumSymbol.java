package dev.cordon.runtime.avro;

/** Stands in for the interface of the same name. */
@SuppressWarnings("ComparableType")
public interface GenericEnumSymbol<E> extends Comparable<E> {}
