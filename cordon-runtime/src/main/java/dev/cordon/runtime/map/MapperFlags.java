package dev.cordon.runtime.map;

import dev.cordon.protocol.untrusted.FirstRecordFlag;
import dev.cordon.protocol.untrusted.MapperTraits;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;

/** The {@link FirstRecordFlag}s of one mapper object. */
public final class MapperFlags {
    private record Flag(Field field, boolean initialValue, boolean laterValue) {}

    private final Object mapper;
    private final List<Flag> flags = new ArrayList<>();

    /** {@code mapper} has run its setup, and no record. */
    public MapperFlags(Object mapper, MapperTraits traits) {
        this.mapper = mapper;
        try {
            for (FirstRecordFlag flag : traits.getFirstRecordFlagsList()) {
                Field field = Class.forName(
                                flag.getClassName(), true, mapper.getClass().getClassLoader())
                        .getDeclaredField(flag.getFieldName());
                field.setAccessible(true);
                flags.add(new Flag(field, field.getBoolean(mapper), flag.getValue()));
            }
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("A first-record flag of " + mapper.getClass().getName() + " is missing", e);
        }
    }

    /** Makes the mapper treat its next record as a split's first one, or as a later one. */
    public void setFirstRecord(boolean isFirst) {
        try {
            for (Flag flag : flags) {
                flag.field().setBoolean(mapper, isFirst ? flag.initialValue() : flag.laterValue());
            }
        } catch (IllegalAccessException e) {
            throw new LinkageError("A first-record flag of " + mapper.getClass().getName() + " is final", e);
        }
    }
}
