/** Ingest without a cluster, for the tests of this module and of those above it. */
@NullMarked
package dev.cordon.ingest.testing;

import org.jspecify.annotations.NullMarked;
