/** Stand-ins for the calendar dates of Joda-Time, whose own classes fill static caches that no analysis proves harmless. */
@NullMarked
package dev.cordon.runtime.joda;

import org.jspecify.annotations.NullMarked;
