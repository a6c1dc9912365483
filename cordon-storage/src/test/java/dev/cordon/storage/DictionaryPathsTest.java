package dev.cordon.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class DictionaryPathsTest {
    @Test
    void dictionaryOfEarlierMatchingRulesNeedsAnUpgrade() {
        assertThat(DictionaryPaths.needsUpgrade(List.of(
                        DictionaryPaths.EARLIER_COMPLETE,
                        DictionaryPaths.STATE + "/complete-3",
                        DictionaryPaths.STATE + "/complete-4",
                        DictionaryPaths.STATE + "/complete-5",
                        DictionaryPaths.STATE + "/complete-7",
                        DictionaryPaths.THIRD_RELEASE_COMPLETE)))
                .isTrue();
        assertThat(DictionaryPaths.needsUpgrade(List.of(DictionaryPaths.EARLIER_COMPLETE, DictionaryPaths.COMPLETE)))
                .isFalse();
    }
}
