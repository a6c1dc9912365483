/**
 * Runs a simple {@code map} method as loops over the columns of an original block. {@link
 * dev.cordon.runtime.vector.MapTracer} turns the bytecode into a decision tree of pure expressions, once for a job, and
 * {@link dev.cordon.runtime.vector.VectorRun} evaluates the tree for many rows at a time. A row that the tree does not
 * cover, or for which an expression fails, is <em>rejected</em>: the job's own code maps it.
 */
@NullMarked
package dev.cordon.runtime.vector;

import org.jspecify.annotations.NullMarked;
