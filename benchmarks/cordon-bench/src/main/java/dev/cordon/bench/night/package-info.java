/** Runs and measures the night through the {@code cordon} command, as a user would. */
@NullMarked
package dev.cordon.bench.night;

import org.jspecify.annotations.NullMarked;
