package dev.cordon.analysis.reducer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.analysis.reducer.symbolic.ValueFunctions;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ValueFunctionsTest {
    @ParameterizedTest
    @ValueSource(strings = {",", "\t", " ", "\\|", "\\.", "|", ".", "\\s", ",+", ""})
    void splitsAsTheJdkDoes(String regex) {
        Random random = new Random(1);
        String alphabet = ",\t |.a\u20ac";
        for (int trial = 0; trial < 3000; trial++) {
            StringBuilder text = new StringBuilder();
            random.ints(random.nextInt(7), 0, alphabet.length()).forEach(index -> text.append(alphabet.charAt(index)));
            assertThat(ValueFunctions.splitString(text.toString(), regex))
                    .isEqualTo(text.toString().split(regex, 0));
        }
    }
}
