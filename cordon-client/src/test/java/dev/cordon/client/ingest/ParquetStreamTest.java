package dev.cordon.client.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cordon.ingest.policy.PolicyParser;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** DuckDB wrote the two Parquet files. */
class ParquetStreamTest {
    private static Source createSource(Path file) throws Exception {
        LocalSources sources = new LocalSources(PolicyParser.parse("format: parquet\ncolumns: {id: sensitive}"), "/in");
        sources.addFile(file, "sample", file.getFileName().toString());
        return sources.getSources().getFirst();
    }

    private static Path findResource(String name) throws Exception {
        return Path.of(ParquetStreamTest.class.getResource(name).toURI());
    }

    @Test
    void aFlatFileBecomesCsv() throws Exception {
        Source source = createSource(findResource("visits.parquet"));

        assertThat(source.path()).isEqualTo("/in/visits.parquet");
        assertThat(source.readSchema().getTable().getFormat()).isEqualTo("csv");
        assertThat(source.opener().openStream()).hasContent("""
                id,name,cost,day,visits,paid
                P1000001,"Doe, Jo",12.50,2024-02-29,7,true
                P1000002,,-0.05,,-1,false
                """);
    }

    @Test
    void otherFilesAreRefused(@TempDir Path directory) throws Exception {
        Source text = createSource(Files.writeString(directory.resolve("a.parquet"), "id\n1\n"));

        assertThatThrownBy(createSource(findResource("nested.parquet"))::readSchema)
                .hasMessageContaining("nested");
        assertThatThrownBy(text::readSchema).hasMessageContaining("sample: the file is not Parquet");
    }
}
