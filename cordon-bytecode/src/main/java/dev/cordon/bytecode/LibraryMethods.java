package dev.cordon.bytecode;

import dev.cordon.bytecode.LibraryAccess.Access;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;

/** The allowlist of library methods. The resource {@code library-methods.txt} holds it, and describes its syntax. */
public final class LibraryMethods {

    /** What a listed method does to its receiver, and the indexes of the parameters that it may change. */
    public record Entry(Access access, Set<Integer> writtenParameters) {}

    /** {@code entries} are by name and simple parameter types, as in {@code add(int,Object)}. */
    public record Section(List<String> owners, Map<String, Entry> entries) {}

    private static final Set<String> OBJECT_METHODS =
            Set.of("getClass()", "toString()", "hashCode()", "equals(Object)");

    private static final List<Section> SECTIONS = parseSections(readResource());
    private static final Map<String, List<Section>> SECTIONS_BY_OWNER = indexSections();

    private LibraryMethods() {}

    /** Returns null unless the method is listed. */
    public static @Nullable Entry findEntry(String owner, String name, String descriptor) {
        List<Section> sections = SECTIONS_BY_OWNER.get(owner.startsWith("[") ? "[" : owner);
        if (sections == null) {
            return null;
        }
        String signature = getSignature(name, descriptor);
        for (Section section : sections) {
            if (section.entries().get(signature) instanceof Entry entry) {
                return entry;
            }
        }
        return OBJECT_METHODS.contains(signature) ? new Entry(Access.READ, Set.of()) : null;
    }

    public static boolean isListedClass(String owner) {
        return SECTIONS_BY_OWNER.containsKey(owner);
    }

    public static List<Section> listSections() {
        return SECTIONS;
    }

    /** Returns the method's key in {@link Section#entries}. */
    public static String getSignature(String name, String descriptor) {
        return Arrays.stream(Type.getArgumentTypes(descriptor))
                .map(Type::getClassName)
                .map(type -> type.substring(Math.max(type.lastIndexOf('.'), type.lastIndexOf('$')) + 1))
                .collect(Collectors.joining(",", name + "(", ")"));
    }

    private static String readResource() {
        try (InputStream input = LibraryMethods.class.getResourceAsStream("library-methods.txt")) {
            return new String(Objects.requireNonNull(input).readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static List<Section> parseSections(String text) {
        List<Section> sections = new ArrayList<>();
        String packageName = "";
        Access access = null;
        for (String word : text.replaceAll("(?m)^#.*", "").strip().split("\\s+")) {
            if (word.equals("class")) {
                sections.add(new Section(new ArrayList<>(), new HashMap<>()));
                packageName = "";
                access = null;
            } else if (word.endsWith(")")) {
                String[] parameters = word.split(",");
                Set<Integer> written = IntStream.range(0, parameters.length)
                        .filter(index -> parameters[index].contains("!"))
                        .boxed()
                        .collect(Collectors.toUnmodifiableSet());
                sections.getLast()
                        .entries()
                        .put(word.replace("!", ""), new Entry(Objects.requireNonNull(access, word), written));
            } else if (word.endsWith("/")) {
                packageName = word;
            } else if (Arrays.stream(Access.values())
                    .anyMatch(value -> value.name().equals(word))) {
                access = Access.valueOf(word);
            } else {
                sections.getLast().owners().add(packageName + word);
            }
        }
        return List.copyOf(sections);
    }

    private static Map<String, List<Section>> indexSections() {
        Map<String, List<Section>> index = new HashMap<>();
        for (Section section : SECTIONS) {
            section.owners()
                    .forEach(owner ->
                            index.computeIfAbsent(owner, _ -> new ArrayList<>()).add(section));
        }
        return index;
    }
}
