/** Sample jobs over generated product reviews, on which workers warm up and AOT caches are trained. */
@NullMarked
package dev.cordon.runtime.sample;

import org.jspecify.annotations.NullMarked;
