package dev.cordon.runtime.vector;

import dev.cordon.runtime.hadoop.EmissionCodec;

/** How a job's emissions become entries; {@code printsText} holds for a job without a reducer. */
public record OutputTypes(EmissionCodec keyCodec, EmissionCodec valueCodec, boolean printsText) {}
