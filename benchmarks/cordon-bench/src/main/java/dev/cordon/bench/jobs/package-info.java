/** The night's job runs, their jar and their batch manifest. */
@NullMarked
package dev.cordon.bench.jobs;

import org.jspecify.annotations.NullMarked;
