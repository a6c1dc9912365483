package dev.cordon.runtime.date;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.NotSerializableException;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.List;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.hadoop.io.ArrayWritable;
import org.apache.hadoop.io.IntWritable;
import org.apache.hadoop.io.SortedMapWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.io.Writable;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SetupStateTest {
    /** Listed methods can tell apart the objects that each factory creates for 0 and for 1. */
    static List<Named<IntFunction<Object>>> listFactories() {
        return List.of(
                Named.of("anchoring bounds", variant -> createMatcher().useAnchoringBounds(variant == 0)),
                Named.of("transparent bounds", variant -> createMatcher().useTransparentBounds(variant == 0)),
                Named.of("position of the match", variant -> {
                    Matcher matcher = createMatcher();
                    assertThat(matcher.find(variant)).isTrue();
                    return matcher;
                }),
                Named.of(
                        "digits of an instant",
                        variant -> new DateTimeFormatterBuilder()
                                .appendInstant(variant - 1)
                                .toFormatter()),
                Named.of("generic zone name", variant -> DateTimeFormatter.ofPattern(variant == 0 ? "v" : "z")),
                Named.of(
                        "element class",
                        variant -> new ArrayWritable(variant == 0 ? Text.class : IntWritable.class, new Writable[0])));
    }

    @ParameterizedTest
    @MethodSource("listFactories")
    void digestCoversWhatRecordsCanObserve(IntFunction<Object> factory) throws IOException {
        assertThat(digestState(factory.apply(0)))
                .isEqualTo(digestState(factory.apply(0)))
                .isNotEqualTo(digestState(factory.apply(1)));
    }

    @Test
    void refusesAWritableThatHasNoDescription() {
        assertThatThrownBy(() -> digestState(new SortedMapWritable<Text>()))
                .isInstanceOf(NotSerializableException.class);
    }

    private static Matcher createMatcher() {
        return Pattern.compile("a").matcher("aa");
    }

    private static String digestState(Object object) throws IOException {
        return SetupState.readState(object, List.of()).structureDigest();
    }
}
