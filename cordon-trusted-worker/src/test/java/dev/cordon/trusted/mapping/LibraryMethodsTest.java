package dev.cordon.trusted.mapping;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.bytecode.ClassHierarchy;
import dev.cordon.bytecode.LibraryAccess;
import dev.cordon.bytecode.LibraryAccess.Access;
import dev.cordon.bytecode.LibraryMethods;
import dev.cordon.bytecode.LibraryMethods.Entry;
import dev.cordon.bytecode.LibraryMethods.Section;
import dev.cordon.bytecode.LibraryRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.MethodNode;

/** Checks the allowlist against the libraries' class files. */
class LibraryMethodsTest {
    /** Arrays have no class file, and only jobs bundle the others. */
    private static final Set<String> ABSENT_OWNERS = Set.of(
            "[",
            "org/apache/commons/lang/StringUtils",
            "org/apache/logging/log4j/Logger",
            "org/apache/logging/log4j/LogManager");

    private final ClassHierarchy hierarchy = new ClassHierarchy(Map.of());

    @Test
    void unlistedMethodIsUnprovenAndMayWriteEveryOperand() {
        String descriptor = "(ILjava/util/List;)V";
        assertThat(LibraryRules.isAllowed("java/lang/String", "trim", "()Ljava/lang/String;"))
                .isTrue();
        assertThat(LibraryRules.isAllowed("java/lang/String", "trim", descriptor))
                .isFalse();
        assertThat(LibraryRules.isAllowed("java/util/Unlisted", "toString", "()Ljava/lang/String;"))
                .isFalse();
        assertThat(LibraryAccess.getAccess("java/util/List", "get", descriptor)).isEqualTo(Access.WRITE);
        assertThat(LibraryAccess.writesParameter("java/util/List", "get", descriptor, 1))
                .isTrue();
    }

    @Test
    void everyEntryNamesAMethod() {
        for (Section section : LibraryMethods.listSections()) {
            assertThat(section.owners())
                    .allMatch(owner -> ABSENT_OWNERS.contains(owner) || hierarchy.findClass(owner) != null);
            if (section.owners().stream().noneMatch(ABSENT_OWNERS::contains)) {
                assertThat(section.owners().stream()
                                .flatMap(this::listMethods)
                                .map(method -> LibraryMethods.getSignature(method.name, method.desc)))
                        .containsAll(section.entries().keySet());
            }
        }
    }

    /** Otherwise a call through the supertype would hide a change. */
    @Test
    void supertypeWritesAllThatItsSubtypesWrite() {
        List<String> violations = new ArrayList<>();
        LibraryMethods.listSections().stream()
                .flatMap(section -> section.owners().stream())
                .forEach(owner -> listMethods(owner)
                        .filter(method -> (method.access & Opcodes.ACC_STATIC) == 0 && !method.name.equals("<init>"))
                        .forEach(method -> {
                            for (String supertype : hierarchy.getSupertypes(owner)) {
                                if (hierarchy.findMethod(supertype, method.name, method.desc) != null
                                        && LibraryMethods.findEntry(owner, method.name, method.desc)
                                                instanceof Entry own
                                        && LibraryMethods.findEntry(supertype, method.name, method.desc)
                                                instanceof Entry inherited
                                        && (!inherited.writtenParameters().containsAll(own.writtenParameters())
                                                || (inherited.access() == Access.READ
                                                        && own.access() != Access.READ
                                                        && own.access() != Access.SCRATCH))) {
                                    violations.add(owner + "." + method.name + " through " + supertype);
                                }
                            }
                        }));
        // The analysis follows a CSVParser as an object. Comparing calendars only recomputes their fields.
        assertThat(violations)
                .allMatch(violation ->
                        violation.matches("(.*/CSVParser\\.\\w+|.*Calendar\\.(compareTo|clone)) through .*"));
    }

    @Test
    void everyConsumerParameterIsWritten() {
        for (Section section : LibraryMethods.listSections()) {
            section.entries().forEach((signature, entry) -> {
                String[] parameters = signature.split(",");
                for (int index = 0; index < parameters.length; index++) {
                    // The result of andThen is a view of its parameter.
                    if (parameters[index].contains("Consumer") && !signature.startsWith("andThen(")) {
                        assertThat(entry.writtenParameters()).as(signature).contains(index);
                    }
                }
            });
        }
    }

    private Stream<MethodNode> listMethods(String owner) {
        return hierarchy.getSupertypes(owner).stream()
                .flatMap(type -> Stream.ofNullable(hierarchy.findClass(type)))
                .flatMap(node -> node.methods.stream());
    }
}
