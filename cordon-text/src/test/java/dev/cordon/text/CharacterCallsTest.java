package dev.cordon.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.List;
import org.junit.jupiter.api.Test;

class CharacterCallsTest {
    @Test
    void everyMethodAgreesWithTheJdkOnEveryCharacter() throws ReflectiveOperationException {
        for (Method method : CharacterCalls.class.getDeclaredMethods()) {
            assertThat(Modifier.isPublic(method.getModifiers())).isTrue();
            Method expected = Character.class.getMethod(method.getName(), char.class);
            for (int value = 0; value <= Character.MAX_VALUE; value++) {
                assertThat(method.invoke(null, (char) value)).isEqualTo(expected.invoke(null, (char) value));
            }
        }
    }

    @Test
    void searchesAndComparesShortStringsAsTheJdkDoes() {
        List<String> texts = List.of(
                "", "a", "aeiouy", "aeiouz", "ba", "aa", "\0", "\uffff\ud83d\ude00", "abcdefghijkl", "abcdefghijklm");
        for (String text : texts) {
            for (int character : new int[] {-1, 0, 'a', 'l', 'm', 'y', 0xffff, 0xd83d, 0x1f600, 0x10061}) {
                assertThat(TextCalls.indexOf(text, character)).isEqualTo(text.indexOf(character));
            }
            for (String other : texts) {
                assertThat(TextCalls.areEqual(text, new String(other))).isEqualTo(text.equals(other));
            }
        }
    }
}
