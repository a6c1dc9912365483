package dev.cordon.trusted.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.protocol.files.Conversion;
import dev.cordon.protocol.files.FileEntry;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.compress.CompressionCodecFactory;
import org.junit.jupiter.api.Test;

class LineCodecsTest {
    @Test
    void noFileThatHadoopDecodesCountsAsItsStoredBytes() throws ReflectiveOperationException {
        Configuration job = new Configuration(false);
        for (var codec : CompressionCodecFactory.getCodecClasses(job)) {
            String path = "/in/a" + codec.getConstructor().newInstance().getDefaultExtension();
            assertThat(new CompressionCodecFactory(job).getCodec(new Path(path)))
                    .isNotNull();
            assertThat(LineCodecs.readsTable(
                            FileEntry.newBuilder().setPath(path).build()))
                    .as(path)
                    .isFalse();
        }
        assertThat(LineCodecs.readsTable(FileEntry.newBuilder()
                        .setPath("/in/a.gz")
                        .setConversion(Conversion.CONVERSION_GZIP)
                        .build()))
                .isTrue();
    }

    @Test
    void aCodecOfTheJobMayDecodeAnyFile() {
        Configuration job = new Configuration(false);
        job.set("io.compression.codecs", "org.apache.hadoop.io.compress.GzipCodec, dev.cordon.api.ZstdCodec");
        assertThat(LineCodecs.findUnknownCodec(job)).isEmpty();

        job.set("io.compression.codecs", "dev.cordon.api.ZstdCodec,org.example.PackedCodec");
        assertThat(LineCodecs.findUnknownCodec(job)).contains("org.example.PackedCodec");
    }
}
