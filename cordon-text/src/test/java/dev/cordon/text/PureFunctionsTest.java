package dev.cordon.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.ClassRemapper;
import org.objectweb.asm.commons.SimpleRemapper;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.LdcInsnNode;

class PureFunctionsTest {
    static final class Functions {
        private static final Set<String> WORDS = Set.of("one");
        private static final Set<String> OTHER_WORDS = Set.of("other");

        static int countWords(String text) {
            int count = 0;
            for (String word : text.split(" ", -1)) {
                count += WORDS.contains(word) ? 1 : 0;
            }
            return count;
        }

        static int countOtherWords(String text) {
            int count = 0;
            for (String word : text.split(" ", -1)) {
                count += OTHER_WORDS.contains(word) ? 1 : 0;
            }
            return count;
        }

        static int callCountWords(String text) {
            return countWords(text);
        }

        static long addClock(String text) {
            return countWords(text) + System.nanoTime();
        }

        static int catchErrors(String text) {
            try {
                return countWords(text);
            } catch (StackOverflowError _) {
                return 0;
            }
        }

        static int getLength(String text) {
            return text.length();
        }

        private Functions() {}
    }

    @Test
    void hashesOnlyPureFunctionsThatLoop() {
        assertThat(hashFunction("countWords", "one")).isNotNull().isNotEqualTo(hashFunction("callCountWords", "one"));
        assertThat(hashFunction("callCountWords", "one")).isNotNull();
        assertThat(hashFunction("addClock", "one")).isNull();
        assertThat(hashFunction("catchErrors", "one")).isNull();
        assertThat(hashFunction("getLength", "one")).isNull();
    }

    @Test
    void hashCoversTheContentOfTables() {
        assertThat(hashFunction("countWords", "two"))
                .isEqualTo(hashFunction("countWords", "two"))
                .isNotEqualTo(hashFunction("countWords", "one"));
    }

    @Test
    void hashTellsTablesApartButIgnoresTheirNames() {
        assertThat(hashFunction("countWords", "one"))
                .isEqualTo(hashFunction("countWords", "one", "RENAMED"))
                .isNotEqualTo(hashFunction("countOtherWords", "one"));
    }

    private static @Nullable String hashFunction(String name, String word) {
        return hashFunction(name, word, "WORDS");
    }

    /** Hashes a method of {@link Functions} with {@code word} as the table's content. */
    private static @Nullable String hashFunction(String name, String word, String tableName) {
        ClassNode node = new ClassNode();
        try {
            String table = Type.getInternalName(Functions.class) + ".WORDS";
            new ClassReader(Functions.class.getName())
                    .accept(new ClassRemapper(node, new SimpleRemapper(Opcodes.ASM9, table, tableName)), 0);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        node.methods.forEach(method -> method.instructions.forEach(instruction -> {
            if (instruction instanceof LdcInsnNode constant && constant.cst.equals("one")) {
                constant.cst = word;
            }
        }));
        return PureFunctions.hashFunction(
                _ -> null,
                node,
                node.methods.stream()
                        .filter(method -> method.name.equals(name))
                        .findFirst()
                        .orElseThrow());
    }
}
