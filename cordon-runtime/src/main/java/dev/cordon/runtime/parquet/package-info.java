/** Stand-ins for the records of Parquet's {@code ExampleInputFormat}, with the names and descriptors of their methods. */
@NullMarked
package dev.cordon.runtime.parquet;

import org.jspecify.annotations.NullMarked;
