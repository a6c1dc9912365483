/** The trusted worker's entry point, which connects the other packages. */
@NullMarked
package dev.cordon.trusted.server;

import org.jspecify.annotations.NullMarked;
