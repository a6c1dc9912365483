package dev.cordon.runtime.hadoop;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/** A system call at which {@link SystemCallFilter} has suspended the thread {@code threadId}. */
record SystemCall(int threadId, Type type, List<Long> arguments) {
    /** O_WRONLY, O_RDWR and O_CREAT. */
    static final int WRITING_FLAGS = 0x43;

    private static final int AT_FDCWD = -100;
    private static final int MAX_PATH_BYTES = 4096;

    /** The calls of Linux on x86-64 that change a path or connect a socket. */
    enum Type {
        OPEN(2, 1),
        CONNECT(42),
        RENAME(82),
        MKDIR(83),
        RMDIR(84),
        CREAT(85),
        LINK(86),
        UNLINK(87),
        SYMLINK(88),
        OPENAT(257, 2),
        MKDIRAT(258),
        UNLINKAT(263),
        RENAMEAT(264),
        LINKAT(265),
        SYMLINKAT(266),
        RENAMEAT2(316);

        final int number;
        /** The index of the argument that holds the flags of {@code open}, or -1. */
        final int flagsIndex;

        Type(int number) {
            this(number, -1);
        }

        Type(int number, int flagsIndex) {
            this.number = number;
            this.flagsIndex = flagsIndex;
        }

        static Type fromNumber(int number) {
            return Arrays.stream(values())
                    .filter(type -> type.number == number)
                    .findFirst()
                    .orElseThrow();
        }
    }

    /** The absolute path that argument {@code index} names, relative to the thread's working directory. */
    Path readPath(int index) throws IOException {
        return resolvePath("cwd", index);
    }

    /** The absolute path that argument {@code index} names, relative to the descriptor in the argument before it. */
    Path readPathAt(int index) throws IOException {
        int descriptor = arguments.get(index - 1).intValue();
        return resolvePath(descriptor == AT_FDCWD ? "cwd" : "fd/" + descriptor, index);
    }

    private Path resolvePath(String directoryLink, int index) throws IOException {
        Path path = Path.of(decodeString(readMemory(index, MAX_PATH_BYTES), 0));
        return path.isAbsolute()
                ? path
                : Files.readSymbolicLink(getProcEntry(directoryLink)).resolve(path);
    }

    /** Reads what argument {@code index} points to. Bytes beyond the end of its mapping are zero. */
    byte[] readMemory(int index, int byteCount) throws IOException {
        try (RandomAccessFile memory = new RandomAccessFile(getProcEntry("mem").toFile(), "r")) {
            byte[] bytes = new byte[byteCount];
            memory.seek(arguments.get(index));
            if (memory.read(bytes) <= 0) {
                throw new IOException("The memory of thread " + threadId + " is unreadable");
            }
            return bytes;
        }
    }

    static String decodeString(byte[] bytes, int offset) {
        int end = offset;
        while (end < bytes.length && bytes[end] != 0) {
            end++;
        }
        return new String(bytes, offset, end - offset, StandardCharsets.UTF_8);
    }

    boolean hasThreadExited() {
        return Files.notExists(getProcEntry("cwd"));
    }

    private Path getProcEntry(String name) {
        return Path.of("/proc", Integer.toString(threadId), name);
    }
}
