/** The interfaces between the replicated catalog, the scheduler and the untrusted pool's state. */
@NullMarked
package dev.cordon.coordinator;

import org.jspecify.annotations.NullMarked;
