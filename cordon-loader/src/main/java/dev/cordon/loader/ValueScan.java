package dev.cordon.loader;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.cordon.ingest.label.ValueCollector;
import dev.cordon.ingest.label.dictionary.EntrySet;
import dev.cordon.ingest.label.entry.Entries;
import dev.cordon.loader.FilePasses.FirstPass;
import dev.cordon.loader.SegmentBuilder.SegmentConsumer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The passes of an ingest that validate and hash its files and find their dictionary entries. */
final class ValueScan {
    /** Each witness can add a segment to each file. */
    private static final int MAX_WITNESSES = 16;

    private final List<FirstPass> found;
    private final FilePasses passes;
    private final SegmentConsumer segments;
    private final @Nullable WitnessSearch search;
    private final Progress progress;

    /** The scanned files that can be witnesses. */
    private final List<ScannedFile> compared;

    /**
     * @param maxComparedFiles with {@code maxComparedBytes}, bounds the files that are read again as possible witnesses
     * @param maxGroupCandidates the candidates of files are held and compared together up to this count
     */
    record Limits(int minComparedFiles, int maxComparedFiles, long maxComparedBytes, long maxGroupCandidates) {
        static final Limits DEFAULT = new Limits(MAX_WITNESSES, 128, 4L << 30, 1 << 21);
    }

    /** A file, and the candidates' keys that it holds unlabeled. */
    @SuppressWarnings("ArrayRecordComponent")
    record Witness(String contentHash, long[] clearedKeys) {}

    /** Lets an unlabeled copy in another file suspend a candidate's entries. */
    interface WitnessSearch {
        /** The witnesses other than the scanned files, the most durable first. */
        List<Witness> findWitnesses(EntrySet candidateKeys) throws IOException;

        SegmentConsumer getSuspendedSegments(String witnessHash);
    }

    private ValueScan(
            List<FirstPass> found,
            List<ScannedFile> compared,
            FilePasses passes,
            SegmentConsumer segments,
            @Nullable WitnessSearch search,
            Progress progress) {
        this.found = found;
        this.compared = compared;
        this.passes = passes;
        this.segments = segments;
        this.search = search;
        this.progress = progress;
    }

    /**
     * @param segments takes the candidates that remain; {@code passes} stores all other entries
     * @param search null to let only a candidate's own file cancel it
     */
    static List<ScannedFile> scanFiles(
            List<Source> sources,
            FilePasses passes,
            SegmentConsumer segments,
            @Nullable WitnessSearch search,
            boolean refusesProblems,
            Progress progress)
            throws IOException {
        return scanFiles(sources, passes, segments, search, refusesProblems, progress, Limits.DEFAULT);
    }

    static List<ScannedFile> scanFiles(
            List<Source> sources,
            FilePasses passes,
            SegmentConsumer segments,
            @Nullable WitnessSearch search,
            boolean refusesProblems,
            Progress progress,
            Limits limits)
            throws IOException {
        Set<String> comparedPaths = search == null ? Set.of() : selectComparedPaths(sources, limits);
        List<FirstPass> found = passes.scanFiles(
                sources,
                refusesProblems,
                source -> !comparedPaths.contains(source.path()),
                progress.startPass("reading labeled values", sources));
        List<ScannedFile> scanned = found.stream().map(FirstPass::file).toList();
        List<ScannedFile> compared = scanned.stream()
                .filter(file -> comparedPaths.contains(file.source().path()))
                .toList();
        new ValueScan(found, compared, passes, segments, search, progress).storeCandidates(limits.maxGroupCandidates());
        return scanned;
    }

    /** All sources if they are few, and otherwise some at even distances. Fewer witnesses can only withhold more. */
    private static Set<String> selectComparedPaths(List<Source> sources, Limits limits) {
        double totalBytes = sources.stream().mapToLong(Source::estimatedBytes).sum();
        int count = Math.min(
                sources.size(),
                Math.clamp(
                        (long) (limits.maxComparedBytes() / Math.max(1, totalBytes) * sources.size()),
                        limits.minComparedFiles(),
                        limits.maxComparedFiles()));
        return LongStream.range(0, count)
                .mapToObj(index ->
                        sources.get((int) (index * sources.size() / count)).path())
                .collect(Collectors.toSet());
    }

    private void storeCandidates(long maxGroupCandidates) throws IOException {
        List<FirstPass> group = new ArrayList<>();
        long candidateCount = 0;
        for (FirstPass pass : found) {
            if (candidateCount > 0 && candidateCount + pass.candidateCount() > maxGroupCandidates) {
                storeGroup(group);
                group.clear();
                candidateCount = 0;
            }
            if (pass.candidateCount() > 0) {
                group.add(pass);
                candidateCount += pass.candidateCount();
            }
        }
        if (candidateCount > 0) {
            storeGroup(group);
        }
    }

    private void storeGroup(List<FirstPass> group) throws IOException {
        try (TaskPool pool = new TaskPool(4 * Runtime.getRuntime().availableProcessors())) {
            List<long[]> remaining = new ArrayList<>(
                    pool.mapItems(group, pass -> pass.candidates().apply()));
            Map<String, Witness> ownFiles = compareOwnFiles(remaining);
            for (int index = 0; index < group.size(); index++) {
                if (ownFiles.get(group.get(index).file().source().path()) instanceof Witness file) {
                    remaining.set(
                            index,
                            ValueCollector.filterCandidates(
                                    remaining.get(index), createSet(file.clearedKeys()), false));
                }
            }
            List<Witness> witnesses =
                    search == null ? List.of() : chooseWitnesses(remaining, ownFiles.values(), search);
            List<EntrySet> clearedKeys = witnesses.stream()
                    .map(witness -> createSet(witness.clearedKeys()))
                    .toList();
            pool.mapItems(IntStream.range(0, group.size()).boxed().toList(), index -> {
                Source source = group.get(index).file().source();
                long[] candidates = remaining.get(index);
                for (int witness = 0; witness < witnesses.size(); witness++) {
                    storeEntries(
                            source,
                            ValueCollector.filterCandidates(candidates, clearedKeys.get(witness), true),
                            Objects.requireNonNull(search)
                                    .getSuspendedSegments(witnesses.get(witness).contentHash()));
                    candidates = ValueCollector.filterCandidates(candidates, clearedKeys.get(witness), false);
                }
                storeEntries(source, candidates, segments);
                return index;
            });
        }
    }

    /** By path, in the files' order. */
    private Map<String, Witness> compareOwnFiles(List<long[]> candidateLists) throws IOException {
        Map<String, Witness> witnessesByPath = new LinkedHashMap<>();
        if (!compared.isEmpty() && hasEntries(candidateLists)) {
            List<long[]> clearedKeys = passes.compareFiles(
                    compared,
                    ValueCollector.collectCandidateKeys(candidateLists),
                    progress.startPass("comparing public values", Lists.transform(compared, ScannedFile::source)));
            Streams.forEachPair(
                    compared.stream(),
                    clearedKeys.stream(),
                    (file, keys) -> witnessesByPath.put(file.source().path(), new Witness(file.contentHash(), keys)));
        }
        return witnessesByPath;
    }

    /** Repeatedly takes the file that clears most of the candidates that are left. Each result has only those keys. */
    private static List<Witness> chooseWitnesses(
            List<long[]> candidateLists, Collection<Witness> ownFiles, WitnessSearch search) throws IOException {
        if (!hasEntries(candidateLists)) {
            return List.of();
        }
        EntrySet candidateKeys = ValueCollector.collectCandidateKeys(candidateLists);
        List<Witness> files = new ArrayList<>(search.findWitnesses(candidateKeys));
        files.addAll(ownFiles);
        files.replaceAll(file -> filterKeys(file, candidateKeys, true));
        List<Witness> chosen = new ArrayList<>();
        while (chosen.size() < MAX_WITNESSES && !files.isEmpty()) {
            // The first of equally good files.
            Witness best = Collections.max(files, Comparator.comparingInt(file -> file.clearedKeys().length));
            if (best.clearedKeys().length == 0) {
                break;
            }
            chosen.add(best);
            EntrySet clearedKeys = createSet(best.clearedKeys());
            files.replaceAll(file -> filterKeys(file, clearedKeys, false));
        }
        return chosen;
    }

    private static Witness filterKeys(Witness file, EntrySet keys, boolean areAmongKeys) {
        return new Witness(
                file.contentHash(),
                LongStream.of(file.clearedKeys())
                        .filter(entry -> (keys.getFlags(Entries.getKey(entry)) != 0) == areAmongKeys)
                        .toArray());
    }

    private static EntrySet createSet(long[] entries) {
        EntrySet set = new EntrySet();
        LongStream.of(entries).forEach(set::addEntry);
        return set;
    }

    private static boolean hasEntries(List<long[]> candidateLists) {
        return candidateLists.stream().anyMatch(candidates -> listEntries(candidates).length > 0);
    }

    private static long[] listEntries(long[] candidates) {
        return ValueCollector.selectEntries(candidates, new long[0]);
    }

    private static void storeEntries(Source source, long[] candidates, SegmentConsumer segments) throws IOException {
        SegmentBuilder builder = new SegmentBuilder(source, segments);
        builder.addEntries(listEntries(candidates));
        builder.flushSegment();
    }
}
