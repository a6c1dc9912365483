package dev.cordon.tests.storage;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_void;

import com.sun.tools.attach.VirtualMachine;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.ProtectionDomain;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.jspecify.annotations.Nullable;

/** A Java agent for this JVM, which reports the path of each {@code FileChannel.force} before that call returns. */
public final class SyncObserver implements AutoCloseable {
    private static final String CHANNEL_CLASS = "sun.nio.ch.FileChannelImpl";
    /** The JDK's classes cannot name a test class, so the listener is the value of this system property. */
    private static final String LISTENER_KEY = "cordon.test.syncListener";

    private static @Nullable Instrumentation instrumentation;

    private final ClassFileTransformer transformer = new ClassFileTransformer() {
        @Override
        public byte @Nullable [] transform(
                ClassLoader loader, String name, Class<?> redefined, ProtectionDomain domain, byte[] bytecode) {
            return CHANNEL_CLASS.replace('.', '/').equals(name) ? addListenerCalls(bytecode) : null;
        }
    };

    SyncObserver(Path scratchDirectory, Consumer<@Nullable String> listener) throws Exception {
        Manifest manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes().putValue("Agent-Class", SyncObserver.class.getName());
        manifest.getMainAttributes().putValue("Can-Retransform-Classes", "true");
        Path jar = scratchDirectory.resolve("agent.jar");
        new JarOutputStream(Files.newOutputStream(jar), manifest).close();
        VirtualMachine self =
                VirtualMachine.attach(Long.toString(ProcessHandle.current().pid()));
        self.loadAgent(jar.toString());
        self.detach();
        System.getProperties().put(LISTENER_KEY, listener);
        Objects.requireNonNull(instrumentation).addTransformer(transformer, true);
        instrumentation.retransformClasses(Class.forName(CHANNEL_CLASS));
    }

    public static void agentmain(String unused, Instrumentation agentInstrumentation) {
        instrumentation = agentInstrumentation;
    }

    @Override
    public void close() throws Exception {
        Objects.requireNonNull(instrumentation).removeTransformer(transformer);
        instrumentation.retransformClasses(Class.forName(CHANNEL_CLASS));
        System.getProperties().remove(LISTENER_KEY);
    }

    private static byte[] addListenerCalls(byte[] bytecode) {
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
        ClassDesc consumer = ClassDesc.of(Consumer.class.getName());
        code.invokestatic(ClassDesc.of("java.lang.System"), "getProperties", MethodTypeDesc.of(properties))
                .ldc(LISTENER_KEY)
                .invokevirtual(properties, "get", MethodTypeDesc.of(CD_Object, CD_Object))
                .checkcast(consumer)
                .aload(0)
                .getfield(ClassDesc.of(CHANNEL_CLASS), "path", CD_String)
                .invokeinterface(consumer, "accept", MethodTypeDesc.of(CD_void, CD_Object));
    }
}
