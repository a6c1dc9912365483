/** Emissions and failures, which the map and shuffle packages share in either pool. */
@NullMarked
package dev.cordon.runtime;

import org.jspecify.annotations.NullMarked;
