/** How the records of a typed input format are built from the columns of a table, whatever the format. */
@NullMarked
package dev.cordon.runtime.record;

import org.jspecify.annotations.NullMarked;
