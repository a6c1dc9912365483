package dev.cordon.runtime.joda;

/** Stands in for the interface of the same name. */
public sealed interface ReadablePartial extends Comparable<ReadablePartial> permits LocalDate {}
