/**
 * Stand-ins for the classes of opencsv that a mapper parses its line with. The analysis and the runs on sanitized blocks
 * see them under the library's names; the trusted pool maps original records with the job's own copy of the library.
 */
@NullMarked
package dev.cordon.runtime.opencsv;

import org.jspecify.annotations.NullMarked;
