/**
 * Stand-ins for the records and Writables of ORC and Hive, with the names and descriptors of their methods. Each
 * serializes as the library's class does. Where the two could differ, a stand-in abandons the run.
 */
@NullMarked
package dev.cordon.runtime.orc;

import org.jspecify.annotations.NullMarked;
