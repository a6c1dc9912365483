package dev.cordon.bytecode;

import static dev.cordon.bytecode.LibraryRules.FUNCTIONS;
import static dev.cordon.bytecode.LibraryRules.isImmutable;
import static dev.cordon.bytecode.LibraryRules.isValue;
import static dev.cordon.bytecode.LibraryRules.split;

import java.util.Set;
import org.objectweb.asm.Type;

/** What a library method may read, change or share of its operands. {@link LibraryRules} gives its other effects. */
public final class LibraryAccess {
    /** What a method does to its receiver. */
    public enum Access {
        READ,
        /** Reads and changes the receiver's own state, as an iterator does, but not what it is a view of. */
        ADVANCE,
        /** Reads and changes the receiver and what it is a view of. */
        WRITE,
        /** Replaces the receiver's content without reading it. */
        OVERWRITE,
        /** Makes the receiver's content that of a new, empty object, without reading it. */
        CLEAR,
        /** Reads the receiver's content, then clears it. */
        DRAIN,
        /** Changes state that neither overwriting nor clearing restores. */
        CONFIGURE,
        /** Reads the receiver, and uses buffers in it whose content no later call can observe. */
        SCRATCH
    }

    private static final Set<String> COPY_NAMES =
            split("copyOf copyOfRange clone toArray collect toList of ofEntries split copyBytes toByteArray parse");

    private static final Set<String> CONSUMABLE_TYPES =
            LibraryRules.prefix("java/util/", "Iterator ListIterator Enumeration Spliterator PrimitiveIterator$OfInt");

    private LibraryAccess() {}

    /** Whether the result depends on the operands alone, and the call changes none of them. */
    public static boolean isFunction(String owner, String name, String descriptor) {
        return (isValue(owner) || FUNCTIONS.contains(owner) || owner.endsWith("/StringUtils"))
                && LibraryMethods.findEntry(owner, name, descriptor) instanceof LibraryMethods.Entry entry
                && entry.access() == Access.READ
                && entry.writtenParameters().isEmpty();
    }

    /** A method that {@link LibraryMethods} does not list may change its receiver. */
    public static Access getAccess(String owner, String name, String descriptor) {
        return LibraryMethods.findEntry(owner, name, descriptor) instanceof LibraryMethods.Entry entry
                ? entry.access()
                : Access.WRITE;
    }

    /** Whether the method may change what its parameter with {@code index} refers to, as any unlisted method may. */
    public static boolean writesParameter(String owner, String name, String descriptor, int index) {
        return LibraryMethods.findEntry(owner, name, descriptor) instanceof LibraryMethods.Entry entry
                ? entry.writtenParameters().contains(index)
                : !isImmutable(Type.getArgumentTypes(descriptor)[index]);
    }

    /** Whether library code changes an object of this type by reading its elements. */
    public static boolean isConsumable(Type type) {
        return CONSUMABLE_TYPES.contains(type.getInternalName()) || LibraryRules.isStream(type.getInternalName());
    }

    /** Whether a library object that keeps one of these never changes it. */
    public static boolean isOnlyConsulted(String type) {
        return type.matches("java/(util/(TimeZone|Date)|text/\\w+Symbols)");
    }

    /** Whether the result shares no mutable state with the operands, apart from their elements. */
    public static boolean returnsCopy(String owner, String name) {
        return (COPY_NAMES.contains(name) && !owner.endsWith("Stream") && !owner.endsWith("Splitter"))
                || name.equals("collect")
                || name.equals("toList")
                || name.equals("toArray")
                || owner.equals("java/lang/String");
    }
}
