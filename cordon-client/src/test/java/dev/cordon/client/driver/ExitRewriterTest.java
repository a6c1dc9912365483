package dev.cordon.client.driver;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;

class ExitRewriterTest implements Opcodes {
    @Test
    void methodThatIsTooLargeForReportsCountsAsUnobserved() {
        ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
        writer.visit(V17, ACC_PUBLIC, "Large", null, "java/lang/Object", null);
        MethodVisitor method = writer.visitMethod(ACC_STATIC, "readVariables", "()V", null, null);
        method.visitCode();
        for (int index = 0; index < 5_000; index++) {
            method.visitLdcInsn("HOME");
            method.visitMethodInsn(
                    INVOKESTATIC, "java/lang/System", "getenv", "(Ljava/lang/String;)Ljava/lang/String;", false);
            method.visitInsn(POP);
        }
        method.visitInsn(RETURN);
        method.visitMaxs(0, 0);
        method.visitEnd();

        byte[] rewritten = ExitRewriter.rewrite(writer.toByteArray());

        assertThat(new String(rewritten, StandardCharsets.ISO_8859_1)).contains("beforeUnobservedMethod");
    }

    @Test
    void exitInAnUnguardedMethodEndsOnlyItsDriverAndRunsNoHandler(@TempDir Path directory) throws Exception {
        Path path = directory.resolve("job.jar");
        try (JarOutputStream output = new JarOutputStream(Files.newOutputStream(path))) {
            output.putNextEntry(new JarEntry("Large.class"));
            output.write(createUnguardedDriver());
        }

        try (JobJar jar = new JobJar(path)) {
            assertThat(DriverRunner.REFERENCE.run(new Driver("unguarded", jar, "Large", List.of(), 0)))
                    .isEqualTo(new DriverResult(1, "Large exited with status 7"));
        }
    }

    /** Each call of {@code start} would be preceded by a guard. The handler would halt with another status. */
    private static byte[] createUnguardedDriver() {
        ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_FRAMES);
        writer.visit(V17, ACC_PUBLIC, "Large", null, "java/lang/Object", null);
        MethodVisitor main = writer.visitMethod(ACC_PUBLIC | ACC_STATIC, "main", "([Ljava/lang/String;)V", null, null);
        main.visitCode();
        Label start = new Label();
        Label handler = new Label();
        main.visitTryCatchBlock(start, handler, handler, null);
        main.visitLabel(start);
        main.visitIntInsn(BIPUSH, 7);
        main.visitMethodInsn(INVOKESTATIC, "java/lang/System", "exit", "(I)V", false);
        for (int index = 0; index < 15_000; index++) {
            main.visitInsn(ACONST_NULL);
            main.visitMethodInsn(INVOKEVIRTUAL, "java/lang/Thread", "start", "()V", false);
        }
        main.visitInsn(RETURN);
        main.visitLabel(handler);
        main.visitMethodInsn(INVOKESTATIC, "java/lang/Runtime", "getRuntime", "()Ljava/lang/Runtime;", false);
        main.visitIntInsn(BIPUSH, 8);
        main.visitMethodInsn(INVOKEVIRTUAL, "java/lang/Runtime", "halt", "(I)V", false);
        main.visitInsn(RETURN);
        main.visitMaxs(0, 0);
        return writer.toByteArray();
    }
}
