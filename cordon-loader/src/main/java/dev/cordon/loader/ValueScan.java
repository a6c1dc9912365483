package dev.cordon.loader;

import com.google.common.collect.Lists;
import dev.cordon.ingest.label.ValueCollector;
import dev.cordon.loader.FilePasses.FirstPass;
import dev.cordon.loader.SegmentBuilder.SegmentConsumer;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;

/** The passes of an ingest that validate and hash its files and find their dictionary entries. */
final class ValueScan {
    private ValueScan() {}

    /** @param segments takes the candidates that remain; {@code passes} stores all other entries */
    static List<ScannedFile> scanFiles(
            List<Source> sources,
            FilePasses passes,
            SegmentConsumer segments,
            boolean refusesProblems,
            Progress progress)
            throws IOException {
        List<FirstPass> found =
                passes.scanFiles(sources, refusesProblems, progress.startPass("reading labeled values", sources));
        List<ScannedFile> scanned = found.stream().map(FirstPass::file).toList();
        List<FirstPass> labeling =
                found.stream().filter(pass -> pass.candidates().length > 0).toList();
        if (labeling.isEmpty()) {
            return scanned;
        }
        List<ScannedFile> compared = Lists.transform(labeling, FirstPass::file);
        List<long[]> clearedKeys = passes.compareFiles(
                compared,
                ValueCollector.collectCandidateKeys(Lists.transform(labeling, FirstPass::candidates)),
                progress.startPass("comparing public values", Lists.transform(compared, ScannedFile::source)));
        try (TaskPool pool = new TaskPool(4 * Runtime.getRuntime().availableProcessors())) {
            pool.mapItems(IntStream.range(0, labeling.size()).boxed().toList(), index -> {
                FirstPass pass = labeling.get(index);
                SegmentBuilder remaining = new SegmentBuilder(pass.file().source(), segments);
                remaining.addEntries(ValueCollector.selectEntries(pass.candidates(), clearedKeys.get(index)));
                remaining.flushSegment();
                return pass;
            });
        }
        return scanned;
    }
}
