/** Benchmark data, the night and its peers. */
@NullMarked
package dev.cordon.bench;

import org.jspecify.annotations.NullMarked;
