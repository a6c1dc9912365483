package dev.cordon.client.driver;

import org.objectweb.asm.AnnotationVisitor;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.MethodNode;

/** Collects a method's code for a rewrite, and then passes it on. It does not know the method's descriptor. */
abstract class BufferedMethod extends MethodNode implements Opcodes {
    private final MethodVisitor next;

    BufferedMethod(MethodVisitor next) {
        super(ASM9, 0, "", "()V", null, null);
        this.next = next;
    }

    abstract void rewriteCode();

    @Override
    public final void visitAnnotableParameterCount(int parameterCount, boolean visible) {
        next.visitAnnotableParameterCount(parameterCount, visible);
    }

    @Override
    public final AnnotationVisitor visitParameterAnnotation(int parameter, String descriptor, boolean visible) {
        return next.visitParameterAnnotation(parameter, descriptor, visible);
    }

    @Override
    public final void visitEnd() {
        rewriteCode();
        accept(next);
    }
}
