package dev.cordon.tests.recovery;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_void;

import java.io.File;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodModel;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.ProtectionDomain;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A Java agent that fails or blocks the JDK's changes of files in its process's working directory, the log included, while
 * a marker exists beside that directory. Stores into mapped files are not affected. It must be on the boot class path.
 */
public final class DiskFaultAgent implements ClassFileTransformer {
    private static final Path DISK = Path.of("").toAbsolutePath();
    private static final String PROVIDER_CLASS = "sun/nio/fs/UnixFileSystemProvider";
    private static final Map<String, String> METHOD_PATTERNS_BY_CLASS = Map.of(
            PROVIDER_CLASS,
            "newByteChannel|newFileChannel|createDirectory|createLink|createSymbolicLink|copy|move|implDelete",
            "sun/nio/ch/FileChannelImpl",
            "write|transferFrom|truncate|force",
            "java/io/FileOutputStream",
            "open|write",
            "java/io/RandomAccessFile",
            "write|setLength",
            "java/io/File",
            "createNewFile");
    private static final Set<String> METHODS_WITHOUT_ALLOCATION =
            Set.of("move", "implDelete", "truncate", "setLength", "force");
    private static final long POLL_NANOS = 50_000_000;

    enum Fault {
        FULL,
        READ_ONLY,
        STALLED;

        File getMarker(Path disk) {
            return new File(disk + "." + name());
        }
    }

    private DiskFaultAgent() {}

    public static void premain(String unused, Instrumentation instrumentation) throws Exception {
        // Loads the classes that the check needs, before their loading could call it.
        checkChange("write", DISK, null);
        instrumentation.addTransformer(new DiskFaultAgent(), true);
        for (String name : METHOD_PATTERNS_BY_CLASS.keySet()) {
            instrumentation.retransformClasses(Class.forName(name.replace('/', '.')));
        }
    }

    /** The transformed methods call this first. {@code openOptions} is null unless the method opens a channel. */
    public static void checkChange(String methodName, @Nullable Object path, @Nullable Object openOptions)
            throws IOException {
        if (path == null
                || (openOptions instanceof Set<?> options
                        && !options.contains(StandardOpenOption.WRITE)
                        && !options.contains(StandardOpenOption.APPEND))) {
            return;
        }
        Path file = DISK.resolve(path.toString());
        if (!file.startsWith(DISK) || (methodName.equals("createDirectory") && Files.exists(file))) {
            return;
        }
        // As in the kernel, an interrupt does not end the wait.
        boolean wasInterrupted = false;
        while (Fault.STALLED.getMarker(DISK).exists()) {
            wasInterrupted |= Thread.interrupted();
            LockSupport.parkNanos(POLL_NANOS);
        }
        if (wasInterrupted) {
            Thread.currentThread().interrupt();
        }
        if (Fault.READ_ONLY.getMarker(DISK).exists()) {
            throw createFailure(methodName, file, "Read-only file system");
        }
        if (Fault.FULL.getMarker(DISK).exists() && !METHODS_WITHOUT_ALLOCATION.contains(methodName)) {
            throw createFailure(methodName, file, "No space left on device");
        }
    }

    private static IOException createFailure(String methodName, Path file, String reason) {
        return switch (methodName) {
            case "open" -> new FileNotFoundException(file + " (" + reason + ")");
            case "write", "transferFrom", "truncate", "force", "setLength", "createNewFile" -> new IOException(reason);
            default -> new FileSystemException(file.toString(), null, reason);
        };
    }

    @Override
    public byte @Nullable [] transform(
            ClassLoader loader, String name, Class<?> redefined, ProtectionDomain domain, byte[] bytecode) {
        if (redefined == null || !(METHOD_PATTERNS_BY_CLASS.get(name) instanceof String pattern)) {
            return null;
        }
        return ClassFile.of().transformClass(ClassFile.of().parse(bytecode), (type, member) -> {
            if (member instanceof MethodModel method
                    && method.methodName().stringValue().matches(pattern)) {
                type.transformMethod(method, (builder, element) -> {
                    if (element instanceof CodeModel body) {
                        builder.withCode(code -> {
                            callCheck(code, name, method.methodName().stringValue());
                            body.forEach(code);
                        });
                    } else {
                        builder.with(element);
                    }
                });
            } else {
                type.with(member);
            }
        });
    }

    private static void callCheck(CodeBuilder code, String className, String methodName) {
        code.ldc(methodName);
        if (className.equals(PROVIDER_CLASS)) {
            code.aload(methodName.equals("copy") ? 2 : 1);
        } else {
            code.aload(0).getfield(ClassDesc.ofInternalName(className), "path", CD_String);
        }
        if (methodName.endsWith("Channel")) {
            code.aload(2);
        } else {
            code.aconst_null();
        }
        code.invokestatic(
                ClassDesc.of(DiskFaultAgent.class.getName()),
                "checkChange",
                MethodTypeDesc.of(CD_void, CD_String, CD_Object, CD_Object));
    }
}
