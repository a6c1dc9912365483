package dev.cordon.tests.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.loader.Ingester;
import dev.cordon.loader.Source;
import dev.cordon.storage.DictionaryPaths;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FirstIngestTest {
    private static final int COMMAND_COUNT = 5;
    private static final String POLICY = "{format: csv, columns: {name: sensitive, ward: public}}";

    @Test
    void concurrentIngestsIntoANewClusterAllSucceed(@TempDir Path directory) throws Exception {
        try (EmbeddedCluster cluster = new EmbeddedCluster(directory, 1, 2);
                ExecutorService executor = Executors.newCachedThreadPool()) {
            CyclicBarrier start = new CyclicBarrier(COMMAND_COUNT);
            List<Callable<Ingester.Result>> commands = IntStream.range(0, COMMAND_COUNT)
                    .<Callable<Ingester.Result>>mapToObj(index -> () -> {
                        Source source = DictionaryChangeTest.createSource(
                                "/table-" + index, POLICY, "name,ward\nDrevany,%d\n".formatted(index));
                        try (Ingester ingester = DictionaryChangeTest.createIngester(cluster, "", () -> {})) {
                            start.await();
                            return ingester.ingestFiles(List.of(source), new Ingester.Options(true, false, ""));
                        }
                    })
                    .toList();

            for (Future<Ingester.Result> result : executor.invokeAll(commands)) {
                assertThat(result.get().ingested()).hasSize(1);
            }

            assertThat(cluster.catalog.listFilePaths(DictionaryPaths.STATE)).contains(DictionaryPaths.COMPLETE);
        }
    }
}
