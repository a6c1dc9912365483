package dev.cordon.tests;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import com.google.common.reflect.ClassPath;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.reflect.AccessFlag;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/**
 * Two threads that enter a cycle of static initializers at different classes deadlock, and no interrupt ends that. The
 * search follows calls to their declared targets, so it misses cycles through overriding methods and lambdas.
 */
class ClassInitializationTest {
    private final Map<String, ClassModel> classes = new HashMap<>();
    private final MutableGraph<String> initializes =
            GraphBuilder.directed().allowsSelfLoops(true).build();

    @Test
    void noStaticInitializerDependsOnItself() throws IOException {
        for (ClassPath.ClassInfo info :
                ClassPath.from(getClass().getClassLoader()).getAllClasses()) {
            if (info.getName().startsWith("dev.cordon.")) {
                ClassModel model = ClassFile.of().parse(info.asByteSource().read());
                classes.put(model.thisClass().asInternalName(), model);
            }
        }
        classes.forEach((name, model) -> {
            // Only its enclosing class can create an anonymous class, so no thread enters a cycle there.
            if (!model.flags().has(AccessFlag.INTERFACE) && !name.matches(".*\\$\\d+")) {
                model.superclass().ifPresent(superclass -> initializes.putEdge(name, superclass.asInternalName()));
                addInterfaces(name, model);
            }
            addMethod(name, name, "<clinit>()V", new HashSet<>());
            initializes.removeEdge(name, name);
        });

        assertThat(initializes.successors("dev/cordon/analysis/reducer/symbolic/Cell$Field"))
                .contains("dev/cordon/analysis/reducer/symbolic/Cell");
        assertThat(initializes.edges().stream()
                        .filter(edge -> Graphs.reachableNodes(initializes, edge.target())
                                .contains(edge.source())))
                .as("initializations within a cycle")
                .isEmpty();
    }

    /** A class initializes each of its direct and indirect interfaces that has an instance method with a body. */
    private void addInterfaces(String initializedName, ClassModel subtype) {
        for (ClassEntry entry : subtype.interfaces()) {
            ClassModel model = classes.get(entry.asInternalName());
            if (model != null) {
                if (model.methods().stream()
                        .anyMatch(method ->
                                method.code().isPresent() && !method.flags().has(AccessFlag.STATIC))) {
                    initializes.putEdge(initializedName, entry.asInternalName());
                }
                addInterfaces(initializedName, model);
            }
        }
    }

    private void addMethod(String initializedName, String ownerName, String signature, Set<String> visitedMethods) {
        ClassModel owner = classes.get(ownerName);
        if (owner == null || !visitedMethods.add(ownerName + "." + signature)) {
            return;
        }
        for (CodeElement element : listCode(owner, signature)) {
            switch (element) {
                case NewObjectInstruction creation ->
                    initializes.putEdge(initializedName, creation.className().asInternalName());
                case FieldInstruction access
                when access.opcode() == Opcode.GETSTATIC || access.opcode() == Opcode.PUTSTATIC ->
                    initializes.putEdge(initializedName, access.owner().asInternalName());
                case InvokeInstruction call -> {
                    String targetName = call.owner().asInternalName();
                    if (call.opcode() == Opcode.INVOKESTATIC) {
                        initializes.putEdge(initializedName, targetName);
                    }
                    addMethod(initializedName, targetName, call.name().stringValue() + call.type(), visitedMethods);
                }
                default -> {}
            }
        }
    }

    private static List<CodeElement> listCode(ClassModel owner, String signature) {
        return owner.methods().stream()
                .filter(method -> signature.equals(method.methodName().stringValue() + method.methodType()))
                .findFirst()
                .flatMap(MethodModel::code)
                .map(code -> code.elementList())
                .orElse(List.of());
    }
}
