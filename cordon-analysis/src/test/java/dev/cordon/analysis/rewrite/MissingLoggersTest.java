package dev.cordon.analysis.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.analysis.JobCode;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

class MissingLoggersTest implements Opcodes {
    private static final String LOGGER = "org/apache/log4j/Logger";

    @Test
    void dropsOnlyCallsWhoseResultCannotMatter() {
        assertThat(rewriteCalls(Map.of())).containsExactly(POP, ACONST_NULL, POP2, POP, POP, NOP, INVOKEVIRTUAL);
    }

    @Test
    void keepsCallsWhereTheLibraryIsPresent() {
        assertThat(rewriteCalls(Map.of(LOGGER, new byte[0])))
                .containsExactly(INVOKESTATIC, INVOKEVIRTUAL, INVOKEVIRTUAL);
    }

    @ParameterizedTest
    @ValueSource(ints = {ALOAD, ASTORE})
    void dropsLevelTestOnlyIfItGuardsNothingButLogging(int guardedOpcode) {
        LabelNode end = new LabelNode();
        InsnList code = new InsnList();
        code.add(new MethodInsnNode(INVOKEVIRTUAL, LOGGER, "isDebugEnabled", "()Z"));
        code.add(new JumpInsnNode(IFEQ, end));
        code.add(new VarInsnNode(guardedOpcode, 1));
        code.add(new MethodInsnNode(INVOKEVIRTUAL, LOGGER, "debug", "(Ljava/lang/Object;)V"));
        code.add(end);

        MissingLoggers.removeCalls(code, new JobCode(Map.of(), List.of()));

        assertThat(code.get(1).getOpcode()).isEqualTo(guardedOpcode == ALOAD ? ICONST_0 : IFEQ);
    }

    private static List<Integer> rewriteCalls(Map<String, byte[]> classFiles) {
        InsnList calls = new InsnList();
        calls.add(new MethodInsnNode(INVOKESTATIC, LOGGER, "getLogger", "(Ljava/lang/Class;)L" + LOGGER + ";"));
        calls.add(new MethodInsnNode(INVOKEVIRTUAL, LOGGER, "info", "(Ljava/lang/String;J)V"));
        calls.add(new MethodInsnNode(INVOKEVIRTUAL, LOGGER, "isDebugEnabled", "()Z"));
        MissingLoggers.removeCalls(calls, new JobCode(classFiles, List.of()));
        return Stream.of(calls.toArray()).map(AbstractInsnNode::getOpcode).toList();
    }
}
