/** The seeded generator of the benchmark's encounter records. */
@NullMarked
package dev.cordon.bench.data;

import org.jspecify.annotations.NullMarked;
