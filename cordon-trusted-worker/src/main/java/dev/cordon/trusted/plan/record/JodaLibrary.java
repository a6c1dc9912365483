package dev.cordon.trusted.plan.record;

import dev.cordon.analysis.JobCode;
import dev.cordon.bytecode.LibraryMethods;
import dev.cordon.format.typed.RecordType;
import dev.cordon.runtime.joda.Days;
import dev.cordon.runtime.joda.LocalDate;
import dev.cordon.runtime.joda.ReadablePartial;
import dev.cordon.runtime.record.ReadPlan;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Joda-Time's calendar dates, which mappers of records often derive from a date's day number. It reads no format. */
final class JodaLibrary implements RecordLibrary {
    private static final String PACKAGE = "org/joda/time/";

    private static final Map<String, Class<?>> STAND_INS = Map.of(
            PACKAGE + "Days", Days.class,
            PACKAGE + "LocalDate", LocalDate.class,
            PACKAGE + "ReadablePartial", ReadablePartial.class);

    private static final TestedClasses TESTED_CLASSES = new TestedClasses(
            "Joda-Time", List.copyOf(STAND_INS.keySet()), Map.of("2.14.0", "7a2bf952bf40be6194026dcb11bf718d"));

    private boolean seesModeledCall;
    private boolean seesOtherCall;

    /** After a rewrite with this library, whether the stand-ins have every method that it saw, in a tested version. */
    boolean replacesAllCalls(JobCode code) {
        return seesModeledCall && !seesOtherCall && TESTED_CLASSES.isTestedVersion(code);
    }

    @Override
    public List<String> listPackages() {
        return List.of(PACKAGE);
    }

    @Override
    public @Nullable Class<?> findStandIn(String className) {
        return STAND_INS.get(className);
    }

    @Override
    public @Nullable Handle replaceCall(String owner, String name, String descriptor) {
        if (owner.startsWith(PACKAGE)) {
            boolean isModeled = findStandIn(owner) instanceof Class<?> standIn
                    && !name.equals("hashCode")
                    && LibraryMethods.findEntry(Type.getInternalName(standIn), name, descriptor) != null;
            seesModeledCall |= isModeled;
            seesOtherCall |= !isModeled;
        }
        return null;
    }

    /** The stand-ins have no constants, such as {@code Days.ZERO}. */
    @Override
    public void editClass(ClassNode node) {
        for (MethodNode method : node.methods) {
            for (AbstractInsnNode instruction : method.instructions) {
                seesOtherCall |= instruction instanceof FieldInsnNode field && field.owner.startsWith(PACKAGE);
            }
        }
    }

    @Override
    public boolean readsByPosition() {
        return false;
    }

    @Override
    public boolean readsSetting(String name) {
        return false;
    }

    @Override
    public ReadPlan planRead(String inputFormat, Configuration configuration, RecordType type) {
        throw new IllegalArgumentException("Joda-Time does not read " + inputFormat);
    }
}
