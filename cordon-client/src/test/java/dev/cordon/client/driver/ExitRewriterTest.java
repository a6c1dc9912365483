package dev.cordon.client.driver;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import org.objectweb.asm.ClassWriter;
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
}
