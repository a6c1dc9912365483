package dev.cordon.analysis.rewrite;

import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Replaces the ways of decoding all bytes of a Text as UTF-8 with {@code toString}, which needs no bytes. */
final class TextDecoding implements Opcodes {
    private TextDecoding() {}

    static void replaceDecodings(InsnList instructions) {
        for (AbstractInsnNode instruction : instructions.toArray()) {
            if (instruction instanceof MethodInsnNode bytes
                    && bytes.owner.equals(Types.TEXT)
                    && bytes.getPrevious() instanceof VarInsnNode text) {
                replaceDecoding(instructions, text, bytes);
            }
        }
    }

    private static void replaceDecoding(InsnList instructions, VarInsnNode text, MethodInsnNode bytes) {
        AbstractInsnNode last = bytes;
        if (bytes.name.equals("getBytes")
                && bytes.getNext().getOpcode() == ICONST_0
                && bytes.getNext().getNext() instanceof VarInsnNode sameText
                && sameText.var == text.var
                && sameText.getNext() instanceof MethodInsnNode length
                && length.name.equals("getLength")) {
            last = length;
        } else if (!bytes.name.equals("copyBytes")) {
            return;
        }
        String parameters = last == bytes ? "([B" : "([BII";
        boolean namesCharset = namesUtf8(last.getNext());
        if (!((namesCharset ? last.getNext() : last).getNext() instanceof MethodInsnNode decoder)
                || !decoder.desc.matches(Pattern.quote(parameters) + (namesCharset ? "L[^;]+;\\).*" : "\\).*"))) {
            return;
        }
        if (decoder.owner.equals(Types.STRING.getInternalName())
                && (namesCharset || Charset.defaultCharset().equals(StandardCharsets.UTF_8))
                && text.getPrevious() instanceof InsnNode duplicate
                && duplicate.getOpcode() == DUP
                && duplicate.getPrevious() instanceof TypeInsnNode allocation
                && allocation.getOpcode() == NEW) {
            instructions.remove(allocation);
            instructions.remove(duplicate);
        } else if (!(decoder.owner.equals(Types.TEXT) && decoder.name.equals("decode"))) {
            return;
        }
        while (text.getNext() != decoder) {
            instructions.remove(text.getNext());
        }
        instructions.set(decoder, new MethodInsnNode(INVOKEVIRTUAL, Types.TEXT, "toString", "()Ljava/lang/String;"));
    }

    private static boolean namesUtf8(AbstractInsnNode instruction) {
        return (instruction instanceof LdcInsnNode constant
                        && constant.cst instanceof String name
                        && name.matches("(?i)UTF-?8"))
                || (instruction instanceof FieldInsnNode field
                        && (field.owner + "." + field.name).equals("java/nio/charset/StandardCharsets.UTF_8"));
    }
}
