/** Times the night's jobs on Cordon's trusted pool and on other engines. */
@NullMarked
package dev.cordon.bench.peers;

import org.jspecify.annotations.NullMarked;
