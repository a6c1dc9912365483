package dev.cordon.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.StringTokenizer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Which loops are proven. {@code SharedTextTest} compares the rewritten loops with the unmodified ones. */
class LoopProofsTest {
    @SuppressWarnings("StringSplitter")
    static final class Loops {
        private final Set<String> terms = Set.of();

        int skipsPieces(String text) {
            int count = 0;
            for (String word : text.split(" ")) {
                count += word.length() > 2 && terms.contains(word) ? 5 : 1;
            }
            return count;
        }

        static long skipsElements(List<String> words, Map<String, Integer> weights) {
            long sum = 0;
            for (String word : words) {
                sum += weights.getOrDefault(word, 0);
            }
            return sum;
        }

        static void skipsInsertions(StringTokenizer tokens, Set<String> words) {
            while (tokens.hasMoreTokens()) {
                words.add(tokens.nextToken());
            }
        }

        String keepsLastToken(List<String> words) {
            String last = "";
            for (String word : words) {
                last = terms.contains(word) ? last : word;
            }
            return last;
        }

        int keepsLengthTest(List<String> words) {
            int count = 0;
            for (String word : words) {
                count += word.length() > 2 && !terms.contains(word) ? 1 : 0;
            }
            return count;
        }

        boolean keepsExit(List<String> words) {
            for (String word : words) {
                if (!terms.contains(word)) {
                    return false;
                }
            }
            return true;
        }

        static void keepsTestOfInsertions(List<String> words, Set<String> seen) {
            for (String word : words) {
                if (!seen.contains(word)) {
                    seen.add(word);
                }
            }
        }

        String[] keepsEscapingArray(String text) {
            String[] words = text.split(" ");
            for (String word : words) {
                if (terms.contains(word)) {
                    return words;
                }
            }
            return new String[0];
        }
    }

    static final class Tokenizers {
        static List<String> cutsLetters(String text) {
            List<String> words = new ArrayList<>();
            StringBuilder word = new StringBuilder();
            for (int index = 0; index < text.length(); index++) {
                char character = text.charAt(index);
                if (Character.isLetter(character) || "'-".indexOf(character) >= 0) {
                    word.append(Character.toLowerCase(character));
                } else if (word.length() > 0) {
                    words.add(word.toString());
                    word.setLength(0);
                }
            }
            if (!word.isEmpty()) {
                words.add(word.toString());
            }
            return words;
        }

        static List<String> cutsShiftedDigits(String text) {
            List<String> words = new ArrayList<>(8);
            StringBuilder word = new StringBuilder();
            for (char character : text.toCharArray()) {
                if (character >= '0' && character <= '9') {
                    word.append((char) (character - '0'));
                } else if (!word.isEmpty()) {
                    words.add(word.toString());
                    word = new StringBuilder();
                }
            }
            if (!word.isEmpty()) {
                words.add(word.toString());
            }
            return words;
        }

        static List<String> dropsLastWord(String text) {
            List<String> words = new ArrayList<>();
            StringBuilder word = new StringBuilder();
            for (char character : text.toCharArray()) {
                if (character != ' ') {
                    word.append(character);
                } else if (!word.isEmpty()) {
                    words.add(word.toString());
                    word.setLength(0);
                }
            }
            return words;
        }

        static List<String> dropsLeadingDigits(String text) {
            List<String> words = new ArrayList<>();
            StringBuilder word = new StringBuilder();
            for (char character : text.toCharArray()) {
                if (Character.isLetter(character) || (Character.isDigit(character) && !word.isEmpty())) {
                    word.append(character);
                } else if (!word.isEmpty()) {
                    words.add(word.toString());
                    word.setLength(0);
                }
            }
            if (!word.isEmpty()) {
                words.add(word.toString());
            }
            return words;
        }

        static List<String> dropsAfterMark(String text) {
            List<String> words = new ArrayList<>();
            StringBuilder word = new StringBuilder();
            boolean hasMark = false;
            for (char character : text.toCharArray()) {
                if (Character.isLetter(character) && !hasMark) {
                    word.append(character);
                } else if (!word.isEmpty()) {
                    words.add(word.toString());
                    word.setLength(0);
                }
                hasMark = hasMark || character == '#';
            }
            if (!word.isEmpty()) {
                words.add(word.toString());
            }
            return words;
        }

        private Tokenizers() {}
    }

    @Test
    void summarizesOnlyLoopsThatTreatAbsentTokensAlike() {
        ClassNode node = readClass(Loops.class);
        new TokenLoops(node, (name, type) -> new MethodInsnNode(Opcodes.INVOKESTATIC, "Guards", name, type, false))
                .insertSkips();
        for (MethodNode method : node.methods) {
            assertThat(Arrays.stream(method.instructions.toArray())
                            .anyMatch(call -> Instructions.describeCall(call).contains("TokenSkipping")))
                    .as(method.name)
                    .isEqualTo(method.name.startsWith("skips"));
        }
    }

    @Test
    void provenTokenizersEqualTheirMappings() {
        Map<String, Function<String, List<String>>> proven =
                Map.of("cutsLetters", Tokenizers::cutsLetters, "cutsShiftedDigits", Tokenizers::cutsShiftedDigits);
        ClassNode node = readClass(Tokenizers.class);
        Random random = new Random(1);
        for (MethodNode method : node.methods) {
            String mapping = TokenizerProof.findMapping(node.name, method);
            assertThat(mapping != null).as(method.name).isEqualTo(proven.containsKey(method.name));
            for (int round = 0; mapping != null && round < 1000; round++) {
                StringBuilder text = new StringBuilder();
                random.ints(random.nextInt(80), 0, CharacterSet.SIZE).forEach(text::appendCodePoint);
                CharacterMapping operation = CharacterMapping.getMapping(mapping);
                assertThat(operation.cutTokens(text.toString()))
                        .isEqualTo(
                                Objects.requireNonNull(proven.get(method.name)).apply(text.toString()));
                assertThat(operation.cutTokens(text + "é")).isNull();
            }
        }
    }

    private static ClassNode readClass(Class<?> type) {
        ClassNode node = new ClassNode();
        try {
            new ClassReader(type.getName()).accept(node, 0);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return node;
    }
}
