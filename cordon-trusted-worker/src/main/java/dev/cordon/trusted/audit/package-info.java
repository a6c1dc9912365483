/** Keeps copies of the access records that a recovery of the catalog needs. */
@NullMarked
package dev.cordon.trusted.audit;

import org.jspecify.annotations.NullMarked;
