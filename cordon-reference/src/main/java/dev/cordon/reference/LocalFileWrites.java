package dev.cordon.reference;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapred.JobConf;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Handle;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Finds the jobs whose tasks need a working directory of their own, which only another JVM can give them. */
final class LocalFileWrites {
    private static final Pattern WRITING_METHOD = Pattern.compile("java/io/File(Writer|OutputStream)\\.<init>.*"
            + "|java/io/(Print(Writer|Stream)|RandomAccessFile)\\.<init>\\(Ljava/(io/File|lang/String);.*"
            + "|java/io/File\\.(createNewFile|mkdir).*|java/nio/channels/FileChannel\\.open.*"
            + "|java/nio/file/Files\\.(write|copy|move|new(OutputStream|BufferedWriter|ByteChannel)|create(File|Director)).*"
            + "|org/apache/commons/io/FileUtils\\.(write|copy|touch|forceMkdir|openOutput).*"
            + "|org/apache/hadoop/fs/FileSystem\\.copyToLocalFile.*"
            + "|java/lang/(ProcessBuilder\\.start|Runtime\\.exec).*");

    private static final Pattern CLASS_SETTING = Pattern.compile("mapred(uce)?\\..*(\\.class|\\.mappers).*");

    private LocalFileWrites() {}

    /** Whether a class that the settings name, or one of the job's jar that it calls, may write a local file or start a subprocess. */
    static boolean isPossible(JobConf configuration) throws IOException {
        if (configuration.getJar() == null) {
            return false;
        }
        Deque<String> pending = new ArrayDeque<>();
        configuration
                .getValByRegex(CLASS_SETTING.pattern())
                .values()
                .forEach(value -> Splitter.onPattern("[,;\\s]")
                        .split(value.replace('.', '/'))
                        .forEach(pending::add));
        Set<String> visited = new HashSet<>();
        try (ZipFile jar = new ZipFile(new Path(configuration.getJar()).toUri().getPath())) {
            for (String name; (name = pending.poll()) != null; ) {
                if (visited.add(name)
                        && jar.getEntry(name + ".class") instanceof ZipEntry entry
                        && inspectClass(jar, entry, pending)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Returns whether the class calls a {@link #WRITING_METHOD}, and adds its other callees to {@code pending}. */
    private static boolean inspectClass(ZipFile jar, ZipEntry entry, Deque<String> pending) throws IOException {
        ClassNode node = new ClassNode();
        try (InputStream input = jar.getInputStream(entry)) {
            new ClassReader(input).accept(node, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
        } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
            // A task that needs the malformed class fails when it loads it.
            return false;
        }
        if (node.superName != null) {
            pending.add(node.superName);
        }
        for (MethodNode method : node.methods) {
            // A nested class often calls a helper of its driver's class.
            if (method.name.equals("main")) {
                continue;
            }
            for (AbstractInsnNode instruction : method.instructions) {
                if (instruction instanceof MethodInsnNode call
                        && inspectCall(call.owner, call.name + call.desc, pending)) {
                    return true;
                }
                if (instruction instanceof InvokeDynamicInsnNode dynamic) {
                    for (Object argument : dynamic.bsmArgs) {
                        if (argument instanceof Handle target
                                && inspectCall(target.getOwner(), target.getName() + target.getDesc(), pending)) {
                            return true;
                        }
                    }
                }
            }
        }
        return false;
    }

    private static boolean inspectCall(String owner, String signature, Deque<String> pending) {
        pending.add(owner);
        return WRITING_METHOD.matcher(owner + "." + signature).matches();
    }
}
