package dev.cordon.analysis.closure;

import dev.cordon.analysis.reducer.ValueEvaluator;
import dev.cordon.protocol.untrusted.ClassFile;
import java.math.BigDecimal;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ConstantDynamic;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.commons.ClassRemapper;
import org.objectweb.asm.commons.Remapper;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.LookupSwitchInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TableSwitchInsnNode;

/** Lists the string and numeric constants of class files as text, and the names that their author chose. */
public final class CodeConstants {
    private static final Pattern LIBRARY_CLASS = Pattern.compile("(java|javax|org/apache/hadoop)/.*");
    private static final Pattern CAMEL_CASE_BOUNDARY =
            Pattern.compile("(?<=\\p{Ll})(?=\\p{Lu})|(?<=\\p{Lu})(?=\\p{Lu}\\p{Ll})");

    private final Set<String> constants = new TreeSet<>();

    private CodeConstants() {}

    public static Set<String> listConstants(Collection<ClassFile> classFiles) {
        CodeConstants collector = new CodeConstants();
        for (ClassFile classFile : classFiles) {
            ClassNode node = new ClassNode();
            new ClassReader(classFile.getBytecode().toByteArray()).accept(node, ClassReader.SKIP_FRAMES);
            node.fields.forEach(field -> collector.addConstant(field.value));
            for (MethodNode method : node.methods) {
                // A combiner's layout only counts its sums and selections, but its digits can spell a labeled value.
                if (!node.name.equals(ValueEvaluator.CLASS_NAME) || !method.name.equals("getLayout")) {
                    method.instructions.forEach(collector::addOperands);
                }
            }
        }
        return collector.constants;
    }

    /** Returns declared names and the names of referenced classes. */
    public static Set<String> listNames(Collection<ClassFile> classFiles) {
        Set<String> names = new TreeSet<>();
        Remapper classNameCollector = new Remapper(Opcodes.ASM9) {
            @Override
            public String map(String internalName) {
                if (!LIBRARY_CLASS.matcher(internalName).matches()) {
                    names.add(internalName);
                }
                return internalName;
            }
        };
        for (ClassFile classFile : classFiles) {
            ClassNode node = new ClassNode();
            new ClassReader(classFile.getBytecode().toByteArray())
                    .accept(new ClassRemapper(node, classNameCollector), 0);
            names.add(node.name);
            node.fields.forEach(field -> names.add(field.name));
            node.methods.forEach(method -> names.add(method.name));
        }
        return names;
    }

    public static String separateCamelCase(String text) {
        return CAMEL_CASE_BOUNDARY.matcher(text).replaceAll(" ");
    }

    /** Returns the text, and the text without regular expression escapes, which hide the word in {@code \bE11\b}. */
    public static List<String> listSpellings(String text) {
        return text.indexOf('\\') < 0 ? List.of(text) : List.of(text, text.replaceAll("\\\\[A-Za-z]", " "));
    }

    private void addOperands(AbstractInsnNode instruction) {
        switch (instruction) {
            case LdcInsnNode ldc -> addConstant(ldc.cst);
            case IincInsnNode increment -> addConstant(increment.incr);
            case IntInsnNode push -> addConstant(push.operand);
            case InvokeDynamicInsnNode dynamic -> List.of(dynamic.bsmArgs).forEach(this::addConstant);
            case LookupSwitchInsnNode lookup -> lookup.keys.forEach(this::addConstant);
            case TableSwitchInsnNode table -> {
                for (int i = 0; i < table.labels.size(); i++) {
                    addConstant(table.min + i);
                }
            }
            default -> {}
        }
    }

    private void addConstant(@Nullable Object constant) {
        if (constant instanceof String text) {
            constants.addAll(listSpellings(text));
        } else if (constant instanceof Number number && Double.isFinite(number.doubleValue())) {
            constants.add(number.toString());
            constants.add(new BigDecimal(number.toString()).stripTrailingZeros().toPlainString());
        } else if (constant instanceof ConstantDynamic dynamic) {
            for (int i = 0; i < dynamic.getBootstrapMethodArgumentCount(); i++) {
                addConstant(dynamic.getBootstrapMethodArgument(i));
            }
        }
    }
}
