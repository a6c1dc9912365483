package dev.cordon.analysis.filter;

import java.io.Serializable;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.tree.AbstractInsnNode;

/** What a value is, or is derived from. */
public sealed interface Origin extends Serializable {
    enum Marker implements Origin {
        /** The record, or its whole text. */
        LINE,
        /** Only as the content of an array: the record's fields, in order. */
        FIELDS,
        /** A part of the record that is not known to be a column that may leave. */
        UNRESOLVED,
        /** Beside {@link #UNRESOLVED}: the part may be a column that is known to be sensitive. */
        SENSITIVE,
        /** Beside {@link #UNRESOLVED}: the value is derived from the number that the column spells, and not from a character. */
        PARSED,
        /** Beside a part of the record: it has passed an instruction that the probe did not run. */
        UNPROBED,
        /** Beside {@link #UNRESOLVED}: no selector that is equal in all rows has narrowed the part to one column. */
        MULTI_COLUMN,
        /** Beside {@link #MULTI_COLUMN}: a loop reads the part as one element of a container after another. */
        ITERATED,
        /** Beside an object: the value is one element of it, and so does not inherit {@link #MULTI_COLUMN} from it. */
        ELEMENT,
        /** Beside {@link #UNRESOLVED}: the row decides which column the part is. Nothing removes this marker. */
        ROW_SELECTED,
        /** The value is derived from the record, public columns included, or a branch outside setup selects it. */
        ROW_DEPENDENT,
        /** The value is derived from a parameter that has several call sites. */
        CALLER_DEPENDENT,
        /** The value is derived from the length of a field that may be sensitive. */
        LENGTH,
        /** The value is derived from an exception, in whose message a library may quote an operand of any of its calls. */
        MESSAGE,
        /** The value may differ from each constant and setting among its origins. */
        COMPUTED
    }

    /** A string or a number in the code. */
    record Constant(Object value) implements Origin {}

    /** The value of a setting. {@code name} is null if the code computes it. */
    record Setting(@Nullable String name, boolean isNumber) implements Origin {}

    /** The names of the settings that start with {@code prefix}. */
    record SettingNames(String prefix) implements Origin {}

    /** An object that {@code instruction} creates or returns. */
    record Allocation(AbstractInsnNode instruction) implements Origin {}

    /** {@code origin}, after it has passed an instruction that the probe did not run. */
    record Unprobed(Origin origin) implements Origin {}
}
