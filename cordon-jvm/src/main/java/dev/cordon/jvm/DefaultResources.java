package dev.cordon.jvm;

import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.hadoop.conf.Configuration;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * The default resources that the code of one class loader has added to Hadoop's configurations. Hadoop keeps one list
 * for the JVM, so that gets numbered aliases, and each loader resolves them to its own resources.
 */
public final class DefaultResources {
    private static final String ALIAS_PREFIX = "cordon-default-resource-";

    private final CopyOnWriteArrayList<String> names = new CopyOnWriteArrayList<>();

    /** A class loader whose {@code getResource} applies {@link #resolveAlias}. */
    public interface Owner {
        DefaultResources getDefaultResources();
    }

    /** Redirects the calls of {@code Configuration.addDefaultResource} to this class. */
    public static MethodVisitor redirectCalls(MethodVisitor next) {
        return new MethodVisitor(Opcodes.ASM9, next) {
            @Override
            public void visitMethodInsn(int opcode, String owner, String name, String descriptor, boolean isInterface) {
                boolean isRedirected = name.equals("addDefaultResource") && owner.startsWith("org/apache/hadoop/");
                super.visitMethodInsn(
                        opcode,
                        isRedirected ? Type.getInternalName(DefaultResources.class) : owner,
                        name,
                        descriptor,
                        isInterface);
            }
        };
    }

    public static void addDefaultResource(String name) {
        ClassLoader loader = StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
                .getCallerClass()
                .getClassLoader();
        CopyOnWriteArrayList<String> added = ((Owner) loader).getDefaultResources().names;
        if (added.addIfAbsent(name)) {
            Configuration.addDefaultResource(ALIAS_PREFIX + added.indexOf(name));
            // Hadoop does this only for an alias that no other loader has used.
            Configuration.reloadExistingConfigurations();
        }
    }

    /** Returns any other name unchanged, and nothing for an alias that this loader has not used. */
    public Optional<String> resolveAlias(String name) {
        if (!name.startsWith(ALIAS_PREFIX)) {
            return Optional.of(name);
        }
        return names.stream()
                .skip(Integer.parseInt(name.substring(ALIAS_PREFIX.length())))
                .findFirst();
    }
}
