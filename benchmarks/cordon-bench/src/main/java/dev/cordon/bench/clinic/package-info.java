/** The clinic night: an EHR export of related tables, as docs/clinic-data.md specifies it, and the jobs that read it. */
@NullMarked
package dev.cordon.bench.clinic;

import org.jspecify.annotations.NullMarked;
