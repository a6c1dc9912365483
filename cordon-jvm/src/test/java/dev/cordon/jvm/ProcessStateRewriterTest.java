package dev.cordon.jvm;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.InputStream;
import java.lang.invoke.MethodHandles;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class ProcessStateRewriterTest {
    public static final class ThreadCreator implements Runnable {
        @Override
        public void run() {
            new Thread(null, this, "inheriting", 0).interrupt();
            new Thread(null, this, "detached", 0, false).interrupt();
        }
    }

    @Test
    void threadThatMayInheritNothingCountsAsTheCommonPool() throws Exception {
        byte[] bytecode;
        try (InputStream input = getClass().getResourceAsStream("ProcessStateRewriterTest$ThreadCreator.class")) {
            bytecode = ProcessStateRewriter.rewriteClass(input.readAllBytes(), UnaryOperator.identity());
        }
        Runnable creator = (Runnable) MethodHandles.lookup()
                .defineHiddenClass(bytecode, true)
                .lookupClass()
                .getConstructor()
                .newInstance();
        List<ProcessStateGuard.Effect> effects = new ArrayList<>();
        ProcessStateGuard.Listener previous = ProcessStateGuard.replaceListener((_, effect) -> effects.add(effect));
        try {
            creator.run();
        } finally {
            ProcessStateGuard.replaceListener(previous);
        }

        assertThat(effects).containsExactly(ProcessStateGuard.Effect.USES_COMMON_POOL);
    }
}
