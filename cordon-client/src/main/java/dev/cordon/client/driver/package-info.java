/** Runs the main method of a job's jar: in the command's JVM if that is proven safe, and otherwise in a process of its own. */
@NullMarked
package dev.cordon.client.driver;

import org.jspecify.annotations.NullMarked;
