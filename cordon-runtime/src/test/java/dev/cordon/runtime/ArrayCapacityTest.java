package dev.cordon.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class ArrayCapacityTest {
    @Test
    void growsGeometricallyUpToTheLargestArray() {
        assertThat(ArrayCapacity.growLength(16, 17)).isEqualTo(32);
        assertThat(ArrayCapacity.growLength(16, 100)).isEqualTo(100);
        assertThat(ArrayCapacity.growLength(1 << 30, (1 << 30) + 1)).isGreaterThan(2_000_000_000);
        assertThatThrownBy(() -> ArrayCapacity.growLength(1 << 30, 1L << 31)).isInstanceOf(OutOfMemoryError.class);
    }
}
