/** The coordinator's entry point, which connects the other packages. */
@NullMarked
package dev.cordon.coordinator.server;

import org.jspecify.annotations.NullMarked;
