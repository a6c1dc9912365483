package dev.cordon.runtime.map;

import com.google.common.io.ByteSource;
import java.io.BufferedReader;
import java.io.File;
import java.io.FileNotFoundException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.ReadableByteChannel;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FSInputStream;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.LocalFileSystem;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.jspecify.annotations.Nullable;

/**
 * What redirected job code calls in place of the methods of the same names in {@code File}, {@code Files} and Hadoop's
 * {@code FileSystem}. The content comes from the thread's {@link SetupFiles.Resolver}.
 */
public final class FileModels {
    private FileModels() {}

    /** Takes the place of {@code FileInputStream}. */
    public static class TableInputStream extends FilterInputStream {
        public TableInputStream(String name) throws IOException {
            super(requireFile(SetupFiles.resolveName(name, true), name).openStream());
        }

        public TableInputStream(File file) throws IOException {
            this(file.getPath());
        }

        @Override
        public boolean markSupported() {
            return false;
        }
    }

    /** Takes the place of {@code FileReader}. */
    public static class TableReader extends InputStreamReader {
        public TableReader(String name) throws IOException {
            this(name, Charset.defaultCharset());
        }

        public TableReader(File file) throws IOException {
            this(file.getPath());
        }

        public TableReader(String name, Charset charset) throws IOException {
            super(new TableInputStream(name), charset);
        }

        public TableReader(File file, Charset charset) throws IOException {
            this(file.getPath(), charset);
        }
    }

    /** A {@code Scanner} stops at a malformed byte of a channel, as it does at one of a {@code File}. */
    public static ReadableByteChannel openSource(File file) throws IOException {
        return Channels.newChannel(new TableInputStream(file));
    }

    public static InputStream openSource(Path path) throws IOException {
        return resolvePath(path).openStream();
    }

    public static boolean exists(File file) {
        return SetupFiles.resolveName(file.getPath(), true) != null;
    }

    public static boolean exists(Path path, LinkOption... unused) {
        return SetupFiles.resolveName(path.toString(), true) != null;
    }

    public static boolean exists(FileSystem fileSystem, org.apache.hadoop.fs.Path path) {
        return resolvePath(fileSystem, path) != null;
    }

    public static boolean isFile(File file) {
        return exists(file);
    }

    public static boolean canRead(File file) {
        return exists(file);
    }

    public static InputStream newInputStream(Path path, OpenOption... unused) throws IOException {
        return openSource(path);
    }

    public static BufferedReader newBufferedReader(Path path) throws IOException {
        return newBufferedReader(path, StandardCharsets.UTF_8);
    }

    public static BufferedReader newBufferedReader(Path path, Charset charset) throws IOException {
        return new BufferedReader(new InputStreamReader(openSource(path), charset.newDecoder()));
    }

    public static Stream<String> lines(Path path) throws IOException {
        return newBufferedReader(path).lines();
    }

    public static Stream<String> lines(Path path, Charset charset) throws IOException {
        return newBufferedReader(path, charset).lines();
    }

    public static byte[] readAllBytes(Path path) throws IOException {
        return resolvePath(path).read();
    }

    public static List<String> readAllLines(Path path) throws IOException {
        return readAllLines(path, StandardCharsets.UTF_8);
    }

    public static List<String> readAllLines(Path path, Charset charset) throws IOException {
        try (BufferedReader reader = newBufferedReader(path, charset)) {
            return new ArrayList<>(reader.readAllLines());
        }
    }

    public static String readString(Path path) throws IOException {
        return readString(path, StandardCharsets.UTF_8);
    }

    public static String readString(Path path, Charset charset) throws IOException {
        return charset.newDecoder().decode(ByteBuffer.wrap(readAllBytes(path))).toString();
    }

    /** A file system only records whether it is the worker's. */
    public static FileSystem get(URI uri, Configuration configuration) {
        return "file".equals(uri.getScheme()) ? getLocal(configuration) : get(configuration);
    }

    public static FileSystem get(Configuration unused) {
        return new RawLocalFileSystem();
    }

    public static LocalFileSystem getLocal(Configuration unused) {
        return new LocalFileSystem();
    }

    public static FileSystem getFileSystem(org.apache.hadoop.fs.Path path, Configuration configuration) {
        return get(path.toUri(), configuration);
    }

    public static FSDataInputStream open(FileSystem fileSystem, org.apache.hadoop.fs.Path path) throws IOException {
        return new FSDataInputStream(new SeekableStream(requireFile(resolvePath(fileSystem, path), path.toString())));
    }

    public static FSDataInputStream open(FileSystem fileSystem, org.apache.hadoop.fs.Path path, int unusedBufferSize)
            throws IOException {
        return open(fileSystem, path);
    }

    public static void close(FileSystem unused) {}

    private static ByteSource requireFile(@Nullable ByteSource content, String name) throws FileNotFoundException {
        if (content == null) {
            throw new FileNotFoundException(name + " (No such file or directory)");
        }
        return content;
    }

    private static ByteSource resolvePath(Path path) throws NoSuchFileException {
        ByteSource content = SetupFiles.resolveName(path.toString(), true);
        if (content == null) {
            throw new NoSuchFileException(path.toString());
        }
        return content;
    }

    private static @Nullable ByteSource resolvePath(FileSystem fileSystem, org.apache.hadoop.fs.Path path) {
        URI uri = path.toUri();
        boolean isLocal = fileSystem instanceof LocalFileSystem;
        return SetupFiles.resolveName(
                uri.getScheme() == null || (isLocal && uri.getScheme().equals("file"))
                        ? uri.getPath()
                        : uri.getScheme() + ":" + uri.getPath(),
                isLocal);
    }

    private static final class SeekableStream extends FSInputStream {
        private final ByteSource content;
        private InputStream input;
        private long position;

        SeekableStream(ByteSource content) throws IOException {
            this.content = content;
            input = content.openBufferedStream();
        }

        @Override
        public void seek(long newPosition) throws IOException {
            input.close();
            input = content.slice(newPosition, Long.MAX_VALUE).openBufferedStream();
            position = newPosition;
        }

        @Override
        public long getPos() {
            return position;
        }

        @Override
        public boolean seekToNewSource(long unusedPosition) {
            return false;
        }

        @Override
        public int available() throws IOException {
            return input.available();
        }

        @Override
        public int read() throws IOException {
            int value = input.read();
            position += value < 0 ? 0 : 1;
            return value;
        }

        @Override
        public int read(byte[] buffer, int offset, int length) throws IOException {
            int count = input.read(buffer, offset, length);
            position += Math.max(0, count);
            return count;
        }

        @Override
        public void close() throws IOException {
            input.close();
        }
    }
}
