package dev.cordon.runtime.hadoop;

import dev.cordon.jvm.ConstantPool;
import dev.cordon.jvm.MethodReferences;
import java.util.List;
import java.util.regex.Pattern;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Shows {@link LocalFileGuard} each call that may change a local file, and each that swallows an IOException. Shows {@link JobGuard} the use of a socket. */
final class LocalFileRewriter implements Opcodes {
    private static final String GUARD = Type.getInternalName(LocalFileGuard.class);
    private static final String REFLECTION_GUARD = Type.getInternalName(ReflectionGuard.class);
    private static final String OUTPUT_STREAM = "Ljava/io/OutputStream;";
    private static final String CHARSET = "Ljava/nio/charset/Charset;";

    private static final String HANDLE_FACTORY =
            "findVirtual|findStatic|findConstructor|unreflect|unreflectConstructor";

    private static final Pattern RELEVANT_CLASS = Pattern.compile(
            "java/(io/(File|Print|RandomAccess)|nio/(file|channels)/|util/(Scanner|Formatter|logging/FileHandler)|lang/(ProcessBuilder|Runtime)$)"
                    + "|org/apache/hadoop/(fs/|io/\\w+File|util/Shell)|javax/xml/transform/stream/StreamResult"
                    + "|javax?/net/.*Socket$|/io/IOUtils$|java/lang/reflect/(Method|Constructor)$|^(" + HANDLE_FACTORY
                    + "|revealDirect|reflectAs|\\$deserializeLambda\\$|java/lang/invoke/CallSite)$");

    /** The methods that accept only a direct handle. {@link GuardedHandles} has a replacement for each. */
    private static final Pattern DIRECT_HANDLE_CALL = Pattern.compile(
            "java/lang/invoke/(LambdaMetafactory\\.(metafactory|altMetafactory)|MethodHandles(\\.reflectAs|\\$Lookup\\.revealDirect))");

    /** This pattern and the next two match OWNER.NAME with the descriptor appended. */
    private static final Pattern CHANGING_CALL = Pattern.compile(
            "(java/io/(FileOutputStream|FileWriter|RandomAccessFile|PrintWriter|PrintStream)|java/util/(Formatter|logging/FileHandler)"
                    + "|javax/xml/transform/stream/StreamResult)\\.<init>\\(Ljava/(lang/String|io/File);.*"
                    + "|java/io/File\\.(create|mkdir|delete|renameTo).*|(java/nio/file|com/google/common/io)/Files\\.createTemp.*"
                    + "|java/lang/(ProcessBuilder\\.start|Runtime\\.exec).*|org/apache/hadoop/util/Shell(\\$\\w+)?\\.exec.*"
                    + "|org/apache/hadoop/io/\\w+File\\$Writer\\.<init>.*");

    /** A shared class is not rewritten, so it may change any file that it is given, unless the method is known not to. */
    private static final Pattern SHARED_FILE_CALL = Pattern.compile(
            "(javax?|com/sun|com/google/common|com/fasterxml/jackson|org/apache/(hadoop|commons/(io|codec)))/[^(]*"
                    + "\\([^)]*L(java/io/File|java/nio/file/Path|org/apache/hadoop/fs/Path);.*");

    private static final Pattern READING_CALL = Pattern.compile(
            "[^.]*(/(File|Path|FileSplit|FileStatus|Scanner|ZipFile|JarFile|DigestUtils|Configuration|JobConf|Job|ProcessBuilder)"
                    + "|Reader|InputStream|Source|InputFormat|Filter|Visitor|Exception|Committer|CommitterFactory)\\..*"
                    + "|[^.]*\\.(read|parse|createParser|load|get|is[A-Z]|has|exists|notExists|list|lines?|size|walk|find|glob|iterate|probe|mismatch|equal|contentEquals|checksum"
                    + "|to[A-Z]|as\\w+Source|makeQualified|resolve|pathToFile|stat2Paths|access|openInput|openFile|new(BufferedReader|Reader|InputStream|DirectoryStream)).*"
                    + "|org/apache/hadoop/[^.]*\\.open\\(.*");

    private static final Pattern INSPECTING_CALL =
            Pattern.compile("(java/io/File|java/nio/file/Files|org/apache/hadoop/fs/\\w*FileSystem)\\."
                    + "(exists|notExists|is(File|Directory|RegularFile|\\w+able)|can[A-Z]\\w+|length|size|lastModified"
                    + "|getLastModifiedTime|getFileStatus|list(Files|Status)?)");

    /** These return whether the file was absent. */
    private static final Pattern CREATE_IF_ABSENT_CALL =
            Pattern.compile("(java/io/File|org/apache/hadoop/fs/\\w*FileSystem)\\.createNewFile");

    private static final Pattern REFLECTIVE_CALL =
            Pattern.compile("java/lang/reflect/(Method\\.invoke|Constructor\\.newInstance)");

    private static final Pattern PRINTER_CONSTRUCTOR = Pattern.compile("java/io/Print(Writer|Stream)\\.<init>");

    private static final Pattern SOCKET_CALL = Pattern.compile(
            "javax?/net/(ssl/SSL)?Socket\\.getOutputStream|java/nio/channels/(Asynchronous)?SocketChannel\\.open");

    /** Matches OWNER.NAME with the descriptor appended. */
    private static final Pattern QUIET_CLOSE =
            Pattern.compile("org/apache/(hadoop|commons)/io/IOUtils\\.(close(Stream|Quietly)|cleanup)(?!.*Consumer).*");

    private LocalFileRewriter() {}

    static byte[] rewriteClass(byte[] bytecode) {
        if (ConstantPool.listStrings(bytecode).stream().noneMatch(RELEVANT_CLASS.asPredicate())) {
            return bytecode;
        }
        ClassNode node = new ClassNode();
        new ClassReader(bytecode).accept(node, 0);
        MethodReferences.addBridges(node, LocalFileRewriter::mayChangeFile);
        for (MethodNode method : node.methods) {
            int firstLocal = method.maxLocals;
            for (AbstractInsnNode instruction : method.instructions.toArray()) {
                if (instruction instanceof MethodInsnNode call) {
                    guardSocket(method, call, call.owner, call.name);
                    guardHandle(method, call);
                    rewriteCall(method, call, firstLocal, call.owner.equals(node.superName));
                } else if (instruction instanceof InvokeDynamicInsnNode site) {
                    guardReferences(method, site);
                }
            }
            method.maxStack += method.instructions.size() == 0 ? 0 : 5;
        }
        ClassWriter writer = new ClassWriter(0);
        node.accept(writer);
        return writer.toByteArray();
    }

    /** {@code method} is OWNER.NAME with the descriptor appended. */
    static boolean mayChangeFile(String method) {
        return CHANGING_CALL.matcher(method).matches()
                || (SHARED_FILE_CALL.matcher(method).matches()
                        && !READING_CALL.matcher(method).matches());
    }

    static boolean usesSocket(String owner, String name) {
        return SOCKET_CALL.matcher(owner + "." + name).matches();
    }

    private static void guardHandle(MethodNode method, MethodInsnNode call) {
        if (call.owner.equals("java/lang/invoke/MethodHandles$Lookup") && call.name.matches(HANDLE_FACTORY)) {
            String handle = Type.getReturnType(call.desc).getDescriptor();
            method.instructions.insert(
                    call,
                    new MethodInsnNode(INVOKESTATIC, REFLECTION_GUARD, "guardHandle", "(" + handle + ")" + handle));
        } else if (DIRECT_HANDLE_CALL.matcher(call.owner + "." + call.name).matches()) {
            if (call.getOpcode() != INVOKESTATIC) {
                call.desc = "(L" + call.owner + ";" + call.desc.substring(1);
                call.setOpcode(INVOKESTATIC);
            }
            call.owner = Type.getInternalName(GuardedHandles.class);
        }
    }

    private static void guardSocket(MethodNode method, AbstractInsnNode instruction, String owner, String name) {
        if (usesSocket(owner, name)) {
            method.instructions.insertBefore(instruction, new LdcInsnNode(describeMethod(owner, name)));
            method.instructions.insertBefore(
                    instruction,
                    new MethodInsnNode(
                            INVOKESTATIC,
                            Type.getInternalName(JobGuard.class),
                            "beforeRawWrite",
                            "(Ljava/lang/String;)V"));
        }
    }

    /** For a method reference without a bridge, whose operands are unknown. */
    private static void guardReferences(MethodNode method, InvokeDynamicInsnNode site) {
        for (Object argument : site.bsmArgs) {
            if (argument instanceof Handle handle) {
                guardSocket(method, site, handle.getOwner(), handle.getName());
            }
            if (argument instanceof Handle handle
                    && mayChangeFile(handle.getOwner() + "." + handle.getName() + handle.getDesc())) {
                InsnList guard = new InsnList();
                guard.add(new LdcInsnNode(describeMethod(handle.getOwner(), handle.getName())));
                guard.add(callGuard("requireOwnDirectory", "(Ljava/lang/String;)V"));
                method.instructions.insertBefore(site, guard);
            }
        }
    }

    /** Keeps the operands in new local variables, which no frame has to declare, since no jump lies between their uses. */
    private static void rewriteCall(MethodNode method, MethodInsnNode call, int firstLocal, boolean isInherited) {
        String name = call.owner + "." + call.name;
        boolean changesFile = mayChangeFile(name + call.desc);
        boolean createsPrinter = PRINTER_CONSTRUCTOR.matcher(name).matches() && !isInherited;
        boolean scans = call.owner.equals("java/util/Scanner") && call.name.startsWith("hasNext");
        boolean formats = call.owner.equals("java/util/Formatter") && call.name.matches("format|flush|close");
        boolean closesQuietly = QUIET_CLOSE.matcher(name + call.desc).matches();
        boolean inspects = INSPECTING_CALL.matcher(name).matches()
                || (CREATE_IF_ABSENT_CALL.matcher(name).matches()
                        && call.getNext().getOpcode() != POP);
        boolean reflects = REFLECTIVE_CALL.matcher(name).matches();
        if (!changesFile && !createsPrinter && !scans && !formats && !closesQuietly && !inspects && !reflects) {
            return;
        }
        boolean hasReceiver = call.getOpcode() != INVOKESTATIC && !call.name.equals("<init>");
        Type[] types =
                Type.getArgumentTypes(hasReceiver ? "(L" + call.owner + ";" + call.desc.substring(1) : call.desc);
        int[] locals = new int[types.length];
        InsnList before = new InsnList();
        for (int index = types.length - 1, next = firstLocal; index >= 0; next += types[index--].getSize()) {
            locals[index] = next;
            method.maxLocals = Math.max(method.maxLocals, next + types[index].getSize());
            before.add(new VarInsnNode(types[index].getOpcode(ISTORE), next));
        }
        if (inspects) {
            before.add(new VarInsnNode(ALOAD, locals[0]));
            before.add(callGuard("beforeInspection", "(Ljava/lang/Object;)V"));
        }
        if (changesFile) {
            addOperandCheck(before, describeMethod(call.owner, call.name), types, locals);
            if (LocalOperands.mayRemoveFile(describeMethod(call.owner, call.name))) {
                method.instructions.insert(call, callGuard("afterRemoval", "()V"));
            }
        }
        if (reflects) {
            loadOperands(before, types, locals, 0);
            before.add(new MethodInsnNode(
                    INVOKESTATIC, REFLECTION_GUARD, "beforeCall", Type.getMethodDescriptor(Type.VOID_TYPE, types)));
        }
        if (closesQuietly) {
            before.add(new VarInsnNode(ALOAD, locals[types.length - 1]));
            before.add(callGuard("beforeQuietClose", "(Ljava/lang/Object;)V"));
        }
        if (createsPrinter) {
            addPrinterOperands(before, call, types, locals);
        } else {
            loadOperands(before, types, locals, 0);
        }
        method.instructions.insertBefore(call, before);
        if (scans || formats) {
            InsnList after = new InsnList();
            after.add(new VarInsnNode(ALOAD, locals[0]));
            after.add(callGuard(scans ? "inspectScanner" : "inspectFormatter", "(L" + call.owner + ";)V"));
            method.instructions.insert(call, after);
        }
    }

    private static void addOperandCheck(InsnList code, String methodName, Type[] types, int[] locals) {
        code.add(new LdcInsnNode(methodName));
        code.add(new IntInsnNode(SIPUSH, types.length));
        code.add(new TypeInsnNode(ANEWARRAY, "java/lang/Object"));
        for (int index = 0; index < types.length; index++) {
            boolean isBoolean = types[index].equals(Type.BOOLEAN_TYPE);
            if (isBoolean || types[index].getSort() >= Type.ARRAY) {
                code.add(new InsnNode(DUP));
                code.add(new IntInsnNode(SIPUSH, index));
                code.add(new VarInsnNode(types[index].getOpcode(ILOAD), locals[index]));
                if (isBoolean) {
                    code.add(
                            new MethodInsnNode(INVOKESTATIC, "java/lang/Boolean", "valueOf", "(Z)Ljava/lang/Boolean;"));
                }
                code.add(new InsnNode(AASTORE));
            }
        }
        code.add(callGuard("beforeChange", "(Ljava/lang/String;[Ljava/lang/Object;)V"));
    }

    /** A constructor that opens a file becomes the one that takes the opened stream. */
    private static void addPrinterOperands(InsnList code, MethodInsnNode call, Type[] types, int[] locals) {
        String target = types[0].getDescriptor();
        if (List.of(OUTPUT_STREAM, "Ljava/io/Writer;").contains(target)) {
            code.add(new VarInsnNode(ALOAD, locals[0]));
            code.add(callGuard("watchOutput", "(" + target + ")" + target));
            loadOperands(code, types, locals, 1);
            return;
        }
        if (types.length > 1) {
            code.add(new VarInsnNode(ALOAD, locals[1]));
            code.add(callGuard("getCharset", "(Ljava/lang/Object;)" + CHARSET));
            code.add(new VarInsnNode(ASTORE, locals[1]));
        }
        code.add(new VarInsnNode(ALOAD, locals[0]));
        code.add(callGuard("openOutput", "(Ljava/lang/Object;)" + OUTPUT_STREAM));
        code.add(new InsnNode(ICONST_0));
        loadOperands(code, types, locals, 1);
        call.desc = "(" + OUTPUT_STREAM + "Z" + (types.length > 1 ? CHARSET : "") + ")V";
    }

    private static void loadOperands(InsnList code, Type[] types, int[] locals, int firstIndex) {
        for (int index = firstIndex; index < types.length; index++) {
            code.add(new VarInsnNode(types[index].getOpcode(ILOAD), locals[index]));
        }
    }

    static String describeMethod(String owner, String name) {
        String className = owner.substring(owner.lastIndexOf('/') + 1);
        return name.equals("<init>") ? "new " + className : className + "." + name;
    }

    private static MethodInsnNode callGuard(String name, String descriptor) {
        return new MethodInsnNode(INVOKESTATIC, GUARD, name, descriptor);
    }
}
