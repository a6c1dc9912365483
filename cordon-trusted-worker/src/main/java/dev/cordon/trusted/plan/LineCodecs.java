package dev.cordon.trusted.plan;

import dev.cordon.api.Compression;
import dev.cordon.api.ZstdCodec;
import dev.cordon.protocol.files.FileEntry;
import java.util.Optional;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.CommonConfigurationKeys;

/** Hadoop's line readers choose a codec by a file's current name, and decode no character set. */
public final class LineCodecs {
    private static final String CODEC_PACKAGE = "org.apache.hadoop.io.compress.";
    /** Its suffix is a setting. */
    private static final String PASSTHROUGH_CODEC = CODEC_PACKAGE + "PassthroughCodec";

    private LineCodecs() {}

    /** A codec of the job whose suffix is known only to its own code. */
    public static Optional<String> findUnknownCodec(Configuration job) {
        return job.getTrimmedStringCollection(CommonConfigurationKeys.IO_COMPRESSION_CODECS_KEY).stream()
                .filter(name -> name.equals(PASSTHROUGH_CODEC)
                        || !(name.startsWith(CODEC_PACKAGE) || name.equals(ZstdCodec.class.getName())))
                .findFirst();
    }

    /** Whether a line reader with only Hadoop's codecs gets the bytes of the file's table. */
    public static boolean readsTable(FileEntry file) {
        String compression = Compression.findByFileName(file.getPath())
                .map(Compression::name)
                .orElse("NONE");
        return file.getConversion().name().equals("CONVERSION_" + compression)
                && !file.getPath().endsWith(".deflate");
    }
}
