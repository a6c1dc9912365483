/** A job's mappers and shuffle together, as a worker of either pool holds them. */
@NullMarked
package dev.cordon.runtime.job;

import org.jspecify.annotations.NullMarked;
