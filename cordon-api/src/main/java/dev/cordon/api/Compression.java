package dev.cordon.api;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.CommonConfigurationKeysPublic;
import org.apache.hadoop.io.compress.CompressionCodec;
import org.apache.hadoop.io.compress.GzipCodec;
import org.apache.hadoop.io.compress.Lz4Codec;
import org.apache.hadoop.io.compress.SnappyCodec;
import org.apache.hadoop.util.ReflectionUtils;

/** The compressions that ingest and {@link RowInputFormat} read. As in Hadoop, a file's name selects one. */
public enum Compression {
    GZIP(".gz"),
    BZIP2(".bz2"),
    ZSTD(".zst"),
    SNAPPY(".snappy"),
    LZ4(".lz4");

    private static final int BUFFER_BYTES = 1 << 16;

    private final String suffix;

    Compression(String suffix) {
        this.suffix = suffix;
    }

    public static Optional<Compression> findByFileName(String name) {
        return Stream.of(values()).filter(value -> name.endsWith(value.suffix)).findFirst();
    }

    public static String removeSuffix(String name) {
        return findByFileName(name)
                .map(value -> name.substring(0, name.length() - value.suffix.length()))
                .orElse(name);
    }

    /** Reading fails on damage. As for a job's line reader, a file of no bytes is damaged gzip, but empty otherwise. */
    public InputStream decompressStream(InputStream compressed) throws IOException {
        return switch (this) {
            case GZIP -> openCodec(new GzipCodec(), compressed);
            case BZIP2 -> openBzip2(new BufferedInputStream(compressed, BUFFER_BYTES));
            case ZSTD -> openCodec(new ZstdCodec(), compressed);
            case SNAPPY -> new BlockCodecStream(configureCodec(new SnappyCodec()), compressed);
            case LZ4 -> new BlockCodecStream(configureCodec(new Lz4Codec()), compressed);
        };
    }

    /** Hadoop's codec searches for the next block marker, and so silently skips a block whose marker is damaged. */
    private static InputStream openBzip2(InputStream compressed) throws IOException {
        compressed.mark(1);
        boolean isEmpty = compressed.read() < 0;
        compressed.reset();
        return isEmpty ? compressed : new BZip2CompressorInputStream(compressed, true);
    }

    private static InputStream openCodec(CompressionCodec codec, InputStream compressed) throws IOException {
        return configureCodec(codec).createInputStream(compressed, codec.createDecompressor());
    }

    private static CompressionCodec configureCodec(CompressionCodec codec) {
        Configuration configuration = new Configuration(false);
        configuration.setInt(CommonConfigurationKeysPublic.IO_FILE_BUFFER_SIZE_KEY, BUFFER_BYTES);
        ReflectionUtils.setConf(codec, configuration);
        return codec;
    }
}
