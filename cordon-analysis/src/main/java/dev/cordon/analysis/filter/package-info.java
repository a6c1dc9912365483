/** Finds the constants and settings that a mapper may compare with a sensitive column. */
@NullMarked
package dev.cordon.analysis.filter;

import org.jspecify.annotations.NullMarked;
