/**
 * Stand-ins for the classes of Avro that a mapper reads its records with. A mapper of blocks refers to them in place of the
 * library's, in both pools. Where one cannot answer as the library would, the job restarts with its own reader.
 */
@NullMarked
package dev.cordon.runtime.avro;

import org.jspecify.annotations.NullMarked;
