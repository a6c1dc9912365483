package dev.cordon.runtime.hadoop;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * A seccomp filter that suspends each {@link SystemCall} of a thread's subprocesses until a predicate has judged it. It needs
 * Linux 5.19 on x86-64, stays for the thread's life, and is inherited. Once this JVM has exited, those calls fail.
 */
final class SystemCallFilter {
    private static final int SYS_CLOSE = 3;
    private static final int SYS_POLL = 7;
    private static final int SYS_IOCTL = 16;
    private static final int SYS_PRCTL = 157;
    private static final int SYS_SECCOMP = 317;
    private static final int PR_SET_NO_NEW_PRIVS = 38;
    private static final int SECCOMP_SET_MODE_FILTER = 1;
    private static final int FILTER_FLAG_NEW_LISTENER = 8;
    private static final int FILTER_FLAG_WAIT_KILLABLE_RECV = 32;
    private static final int RET_ALLOW = 0x7fff0000;
    private static final int RET_USER_NOTIF = 0x7fc00000;
    private static final long IOCTL_NOTIF_RECV = 0xc0502100L;
    private static final long IOCTL_NOTIF_SEND = 0xc0182101L;
    private static final int USER_NOTIF_FLAG_CONTINUE = 1;
    private static final int AUDIT_ARCH_X86_64 = 0xc000003e;
    private static final short POLLIN = 1;
    private static final int EPERM = 1;

    private static final int BPF_LOAD = 0x20;
    private static final int BPF_JUMP_IF_EQUAL = 0x15;
    private static final int BPF_JUMP_IF_ANY_BIT = 0x45;
    private static final int BPF_RETURN = 0x06;

    // Offsets in struct seccomp_data, which starts at DATA_OFFSET of struct seccomp_notif.
    private static final int NUMBER_OFFSET = 0;
    private static final int ARCHITECTURE_OFFSET = 4;
    private static final int ARGUMENTS_OFFSET = 16;
    private static final int DATA_OFFSET = 16;
    private static final int NOTIFICATION_BYTES = 80;

    private static final Executor THREADS = Executors.newCachedThreadPool(Thread.ofPlatform()
            .daemon()
            .name("system-calls-", 0)
            .inheritInheritableThreadLocals(false)
            .factory());

    private final MethodHandle syscall = linkSyscall();
    private final Predicate<SystemCall> isPermitted;

    private SystemCallFilter(Predicate<SystemCall> isPermitted) {
        this.isPermitted = isPermitted;
    }

    /** Returns whether the current thread has the filter now. {@code isPermitted} runs on other threads, and may block. */
    static boolean tryInstall(Predicate<SystemCall> isPermitted) {
        return System.getProperty("os.name").equals("Linux")
                && System.getProperty("os.arch").equals("amd64")
                && !Thread.currentThread().isVirtual()
                && new SystemCallFilter(isPermitted).tryAttach();
    }

    private boolean tryAttach() {
        CompletableFuture<Long> listener = new CompletableFuture<>();
        // A thread that started afterwards would inherit the filter that it serves.
        THREADS.execute(() -> serveListener(listener.join()));
        try (Arena arena = Arena.ofConfined()) {
            long[] instructions = buildProgram();
            MemorySegment program = arena.allocateFrom(
                    JAVA_LONG,
                    instructions.length,
                    arena.allocateFrom(JAVA_LONG, instructions).address());
            callKernel(SYS_PRCTL, PR_SET_NO_NEW_PRIVS, 1, 0);
            listener.complete(callKernel(
                    SYS_SECCOMP,
                    SECCOMP_SET_MODE_FILTER,
                    FILTER_FLAG_NEW_LISTENER | FILTER_FLAG_WAIT_KILLABLE_RECV,
                    program.address()));
        } finally {
            listener.complete(-1L);
        }
        return listener.join() >= 0;
    }

    private static long[] buildProgram() {
        LongStream.Builder program = LongStream.builder()
                .add(encodeInstruction(BPF_LOAD, ARCHITECTURE_OFFSET, 0, 0))
                .add(encodeInstruction(BPF_JUMP_IF_EQUAL, AUDIT_ARCH_X86_64, 1, 0))
                .add(encodeInstruction(BPF_RETURN, RET_ALLOW, 0, 0));
        for (SystemCall.Type type : SystemCall.Type.values()) {
            boolean hasFlags = type.flagsIndex >= 0;
            program.add(encodeInstruction(BPF_LOAD, NUMBER_OFFSET, 0, 0))
                    .add(encodeInstruction(BPF_JUMP_IF_EQUAL, type.number, 0, hasFlags ? 3 : 1));
            if (hasFlags) {
                program.add(encodeInstruction(BPF_LOAD, ARGUMENTS_OFFSET + Long.BYTES * type.flagsIndex, 0, 0))
                        .add(encodeInstruction(BPF_JUMP_IF_ANY_BIT, SystemCall.WRITING_FLAGS, 0, 1));
            }
            program.add(encodeInstruction(BPF_RETURN, RET_USER_NOTIF, 0, 0));
        }
        return program.add(encodeInstruction(BPF_RETURN, RET_ALLOW, 0, 0))
                .build()
                .toArray();
    }

    /** A struct sock_filter. A jump skips {@code trueOffset} or {@code falseOffset} instructions. */
    private static long encodeInstruction(int opcode, int operand, int trueOffset, int falseOffset) {
        return opcode | (long) trueOffset << 16 | (long) falseOffset << 24 | (long) operand << 32;
    }

    /** Returns once no thread has the filter. */
    private void serveListener(long listener) {
        if (listener < 0) {
            return;
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment poll = arena.allocateFrom(JAVA_INT, (int) listener, POLLIN);
            MemorySegment notification = arena.allocate(NOTIFICATION_BYTES, Long.BYTES);
            while (true) {
                if (callKernel(SYS_POLL, poll.address(), 1, -1) <= 0) {
                    continue;
                }
                if ((poll.getAtIndex(JAVA_SHORT, 3) & POLLIN) == 0) {
                    return;
                }
                notification.fill((byte) 0);
                if (callKernel(SYS_IOCTL, listener, IOCTL_NOTIF_RECV, notification.address()) == 0) {
                    dispatchCall(listener, notification);
                }
            }
        } finally {
            callKernel(SYS_CLOSE, listener, 0, 0);
        }
    }

    private void dispatchCall(long listener, MemorySegment notification) {
        long id = notification.get(JAVA_LONG, 0);
        int threadId = notification.get(JAVA_INT, Long.BYTES);
        if (Files.exists(Path.of("/proc/self/task", Integer.toString(threadId)))) {
            sendResponse(listener, id, true);
            return;
        }
        SystemCall call = new SystemCall(
                threadId,
                SystemCall.Type.fromNumber(notification.get(JAVA_INT, DATA_OFFSET + NUMBER_OFFSET)),
                LongStream.of(notification
                                .asSlice(DATA_OFFSET + ARGUMENTS_OFFSET)
                                .toArray(JAVA_LONG))
                        .boxed()
                        .toList());
        THREADS.execute(() -> sendResponse(listener, id, isPermitted.test(call)));
    }

    private void sendResponse(long listener, long id, boolean continuesCall) {
        try (Arena arena = Arena.ofConfined()) {
            // In struct seccomp_notif_resp, the error and the flags share the third word.
            long outcome = continuesCall ? (long) USER_NOTIF_FLAG_CONTINUE << 32 : Integer.toUnsignedLong(-EPERM);
            callKernel(
                    SYS_IOCTL,
                    listener,
                    IOCTL_NOTIF_SEND,
                    arena.allocateFrom(JAVA_LONG, id, 0, outcome).address());
        }
    }

    /** Returns -1 for any error. */
    private long callKernel(long number, long first, long second, long third) {
        try {
            // prctl requires that its last two arguments are zero.
            return (long) syscall.invokeExact(number, first, second, third, 0L, 0L);
        } catch (RuntimeException | Error e) {
            throw e;
        } catch (Throwable e) {
            throw new IllegalStateException("Cannot make the system call " + number, e);
        }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle linkSyscall() {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow("syscall"),
                FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
                Linker.Option.firstVariadicArg(1));
    }
}
