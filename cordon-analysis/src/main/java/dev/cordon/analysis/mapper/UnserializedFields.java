package dev.cordon.analysis.mapper;

import dev.cordon.bytecode.ClassHierarchy;
import dev.cordon.bytecode.JobMethod;
import dev.cordon.bytecode.MemberUse;
import java.util.Collection;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldNode;

/**
 * Finds a field of a map output class that the partitioner may read, but that a deserialized copy may lack, or hold
 * with another value.
 */
final class UnserializedFields {
    private static final Pattern CLASS_IN_SIGNATURE = Pattern.compile("L([^;<]+)");

    private final ClassHierarchy hierarchy;

    /** The map output classes and the job classes of their fields, transitively. */
    private final Set<String> types = new HashSet<>();

    /** The instance fields of {@link #types} that are not known to be lossless, as {@code owner.name}. */
    private final Set<String> fields = new HashSet<>();

    private UnserializedFields(ClassHierarchy hierarchy) {
        this.hierarchy = hierarchy;
    }

    /**
     * Takes binary class names, and returns the field as {@code class.name}.
     *
     * @param partitioningMethods the methods that {@code getPartition} reaches
     */
    static Optional<String> findPartitionedField(
            ClassHierarchy hierarchy, Collection<JobMethod> partitioningMethods, String keyClass, String valueClass) {
        UnserializedFields search = new UnserializedFields(hierarchy);
        search.addType(keyClass.replace('.', '/'));
        search.addType(valueClass.replace('.', '/'));
        return partitioningMethods.stream()
                .flatMap(method -> MemberUse.listUses(method).stream())
                .filter(use -> !use.isCall() && use.instruction().getOpcode() != Opcodes.PUTFIELD)
                .map(use -> hierarchy.findFieldOwner(use.owner(), use.name()) + "." + use.name())
                .filter(search.fields::contains)
                .map(field -> field.replace('/', '.'))
                .min(String::compareTo);
    }

    private void addType(String type) {
        if (!hierarchy.isJobClass(type) || hierarchy.isSubtype(type, "java/lang/Enum") || !types.add(type)) {
            return;
        }
        Set<String> lossless = LosslessFields.listFields(hierarchy, type);
        for (ClassNode node = hierarchy.findAnalyzedClass(type);
                node != null;
                node = hierarchy.findAnalyzedClass(node.superName)) {
            for (FieldNode field : node.fields) {
                if ((field.access & Opcodes.ACC_STATIC) == 0) {
                    if (!lossless.contains(node.name + "." + field.name)) {
                        fields.add(node.name + "." + field.name);
                    }
                    CLASS_IN_SIGNATURE
                            .matcher(field.signature == null ? field.desc : field.desc + field.signature)
                            .results()
                            .forEach(match -> addType(match.group(1)));
                }
            }
        }
    }
}
