/** Plans how mappers of blocks read typed tables: the stand-ins of each library, and what its reader would give. */
@NullMarked
package dev.cordon.trusted.plan.record;

import org.jspecify.annotations.NullMarked;
