/** Nights under injected faults: the clients record a history, and a separate checker tests it against the promises. */
@NullMarked
package dev.cordon.bench.chaos;

import org.jspecify.annotations.NullMarked;
