/** Keeps copies of the access records that a recovery of the catalog needs, and a mark that shows the need for one. */
@NullMarked
package dev.cordon.trusted.audit;

import org.jspecify.annotations.NullMarked;
