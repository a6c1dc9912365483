/** The night's jobs on other engines, for comparison. */
@NullMarked
package dev.cordon.peers;

import org.jspecify.annotations.NullMarked;
