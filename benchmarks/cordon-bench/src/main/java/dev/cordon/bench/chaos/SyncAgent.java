package dev.cordon.bench.chaos;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_void;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.ProtectionDomain;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A Java agent that reports each {@code FileChannel.force} before that call returns. In a node, it stores the file's synced
 * length in an extended attribute, which follows renames and is exempt from a file size limit. It uses only the JDK.
 */
public final class SyncAgent implements ClassFileTransformer {
    static final String LENGTH_ATTRIBUTE = "user:cordon.synced-length";

    private static final String CHANNEL_CLASS = "sun.nio.ch.FileChannelImpl";
    /** The JDK's classes cannot name this one, so the listener is the value of this system property. */
    private static final String LISTENER_KEY = "cordon.syncListener";

    private final Instrumentation instrumentation;

    /** {@code listener} gets each synced channel and its path, until {@link #uninstall}. */
    public SyncAgent(Instrumentation instrumentation, BiConsumer<FileChannel, @Nullable String> listener)
            throws ClassNotFoundException, UnmodifiableClassException {
        this.instrumentation = instrumentation;
        System.getProperties().put(LISTENER_KEY, listener);
        instrumentation.addTransformer(this, true);
        instrumentation.retransformClasses(Class.forName(CHANNEL_CLASS));
    }

    public static void premain(String unused, Instrumentation instrumentation) throws Exception {
        var unusedAgent = new SyncAgent(instrumentation, SyncAgent::recordLength);
    }

    public void uninstall() throws ClassNotFoundException, UnmodifiableClassException {
        instrumentation.removeTransformer(this);
        instrumentation.retransformClasses(Class.forName(CHANNEL_CLASS));
        System.getProperties().remove(LISTENER_KEY);
    }

    /** A writer may have preallocated the file beyond its position. A channel at position 0 was opened only for the sync. */
    private static void recordLength(FileChannel channel, @Nullable String path) {
        if (path == null || !Files.isRegularFile(Path.of(path))) {
            return;
        }
        try {
            long length = channel.position() > 0 ? channel.position() : channel.size();
            Files.setAttribute(
                    Path.of(path),
                    LENGTH_ATTRIBUTE,
                    ByteBuffer.allocate(Long.BYTES).putLong(length).array());
        } catch (NoSuchFileException e) {
            // Another thread has deleted the file.
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public byte @Nullable [] transform(
            ClassLoader loader, String name, Class<?> redefined, ProtectionDomain domain, byte[] bytecode) {
        if (!CHANNEL_CLASS.replace('.', '/').equals(name)) {
            return null;
        }
        CodeTransform transform = (code, element) -> {
            if (element instanceof ReturnInstruction) {
                callListener(code);
            }
            code.with(element);
        };
        return ClassFile.of()
                .transformClass(
                        ClassFile.of().parse(bytecode),
                        ClassTransform.transformingMethodBodies(
                                method -> method.methodName().equalsString("force"), transform));
    }

    private static void callListener(CodeBuilder code) {
        ClassDesc properties = ClassDesc.of("java.util.Properties");
        ClassDesc consumer = ClassDesc.of(BiConsumer.class.getName());
        code.invokestatic(ClassDesc.of("java.lang.System"), "getProperties", MethodTypeDesc.of(properties))
                .ldc(LISTENER_KEY)
                .invokevirtual(properties, "get", MethodTypeDesc.of(CD_Object, CD_Object))
                .checkcast(consumer)
                .aload(0)
                .aload(0)
                .getfield(ClassDesc.of(CHANNEL_CLASS), "path", CD_String)
                .invokeinterface(consumer, "accept", MethodTypeDesc.of(CD_void, CD_Object, CD_Object));
    }
}
