package dev.cordon.runtime.symbolic;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.protocol.residue.ParserUse;
import dev.cordon.protocol.untrusted.ParserMethod;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ParserCallTest {
    record Parser(@Nullable Object setting) {
        String parseLine(String line) {
            return line + setting;
        }
    }

    @Test
    void receiversWithDifferentSettingsHaveDifferentDescriptions() {
        List<@Nullable Object> settings = Arrays.asList(
                null,
                "null",
                new ArrayList<>(),
                new ArrayList<>(List.of("")),
                new ArrayList<>(List.of("a", "b")),
                new ArrayList<>(List.of("a, b")),
                new String[] {null},
                new String[] {"null"},
                new char[] {',', ' '},
                new char[] {',', ' ', ' '});

        assertThat(settings.stream().map(ParserCallTest::describeSetting)).doesNotHaveDuplicates();
        assertThat(describeSetting(new String[] {"a"})).isEqualTo(describeSetting(new String[] {"a"}));
    }

    private static List<String> describeSetting(@Nullable Object setting) {
        ParserMethod method = ParserMethod.newBuilder()
                .setClassName(Parser.class.getName())
                .setMethodName("parseLine")
                .setMethodDescriptor("(Ljava/lang/String;)Ljava/lang/String;")
                .addReceiverFields(ParserMethod.ReceiverField.newBuilder()
                        .setClassName(Parser.class.getName())
                        .setFieldName("setting"))
                .build();
        return Objects.requireNonNull(ParserCall.find(
                        method, ParserUse.newBuilder().addArguments("").build(), new Parser(setting)))
                .describeReceiver();
    }
}
