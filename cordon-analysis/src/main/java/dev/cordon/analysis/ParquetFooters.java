package dev.cordon.analysis;

import com.google.common.util.concurrent.MoreExecutors;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Makes a job's Parquet read footers on the calling thread. Its committer reads them in a pool that it awaits and shuts down,
 * and that pool would restart every job that writes Parquet in a process of its own, with its own reader.
 */
public final class ParquetFooters {
    private static final String READER = "org/apache/parquet/hadoop/ParquetFileReader";

    private ParquetFooters() {}

    /** Replaces {@code Executors.newFixedThreadPool}, and fails as that does. */
    public static ExecutorService newFixedThreadPool(int threadCount) {
        if (threadCount <= 0) {
            throw new IllegalArgumentException("threadCount must be positive");
        }
        return MoreExecutors.newDirectExecutorService();
    }

    static void removeThreadPool(Map<String, byte[]> classFiles) {
        classFiles.computeIfPresent(READER, (_, classFile) -> {
            ClassNode node = new ClassNode();
            new ClassReader(classFile).accept(node, 0);
            for (MethodNode method : node.methods) {
                for (AbstractInsnNode instruction : method.instructions) {
                    if (method.name.equals("runAllInParallel")
                            && instruction instanceof MethodInsnNode call
                            && (call.name + call.desc)
                                    .equals("newFixedThreadPool(I)Ljava/util/concurrent/ExecutorService;")) {
                        call.owner = Type.getInternalName(ParquetFooters.class);
                    }
                }
            }
            ClassWriter writer = new ClassWriter(0);
            node.accept(writer);
            return writer.toByteArray();
        });
    }
}
