package dev.cordon.loader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Resources;
import dev.cordon.ingest.policy.Policy;
import dev.cordon.ingest.policy.PolicyParser;
import dev.cordon.loader.typed.FileInput;
import dev.cordon.loader.typed.TypedTableStream;
import dev.cordon.protocol.load.SourceLocation;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.MiniDFSCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExternalSourcesTest {
    @Test
    void readsParquetBelowARootOfHdfs(@TempDir java.nio.file.Path directory) throws IOException {
        byte[] parquet = Resources.toByteArray(Resources.getResource(getClass(), "visits.parquet"));
        Policy policy = PolicyParser.parse("format: parquet\n");
        try (MiniDFSCluster hdfs = new MiniDFSCluster.Builder(
                                new Configuration(), directory.resolve("hdfs").toFile())
                        .build();
                ExternalSources sources = new ExternalSources(new ExternalFileSystems(directory))) {
            try (OutputStream output = hdfs.getFileSystem().create(new Path("/in/day=1/visits.parquet"))) {
                output.write(parquet);
            }
            hdfs.getFileSystem().create(new Path("/in/_SUCCESS")).close();
            Files.writeString(
                    Files.createDirectory(directory.resolve("external")).resolve("read-roots.txt"),
                    hdfs.getURI() + "/in\n");

            List<SourceLocation> files =
                    sources.listFiles(new Path(hdfs.getURI() + "/in")).getFilesList();

            assertThat(files).extracting(SourceLocation::getRelativePath).containsExactly("day=1/visits.parquet");
            try (InputStream table = sources.createSource(policy, files.getFirst(), "/visits")
                            .opener()
                            .openStream();
                    InputStream expected = TypedTableStream.open(
                            FileInput.open(Files.write(directory.resolve("copy"), parquet)), policy)) {
                assertThat(table.readAllBytes()).isNotEmpty().isEqualTo(expected.readAllBytes());
            }
            try (FSDataOutputStream output = hdfs.getFileSystem().create(new Path("/in/open"))) {
                for (int syncCount = 0; syncCount < 2; syncCount++) {
                    output.write(parquet);
                    output.hsync();
                }
                SourceLocation open =
                        sources.listFiles(new Path(hdfs.getURI() + "/in/open")).getFiles(0);
                assertThatThrownBy(sources.createSource(policy, open, "/open")::readSchema)
                        .hasMessageContaining("open for writing");
            }
            assertThatThrownBy(() -> sources.listFiles(new Path(hdfs.getURI() + "/in/../input")))
                    .hasMessageContaining("read-roots.txt");
        }
    }
}
