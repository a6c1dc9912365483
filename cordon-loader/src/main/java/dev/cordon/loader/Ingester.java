package dev.cordon.loader;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import dev.cordon.ingest.label.LabelSummary;
import dev.cordon.ingest.policy.Policy;
import dev.cordon.loader.KeptVersions.Purpose;
import dev.cordon.protocol.catalog.BaseDependents;
import dev.cordon.protocol.catalog.ChangeDictionary;
import dev.cordon.protocol.catalog.ChangeResult;
import dev.cordon.protocol.catalog.ExistingFileRule;
import dev.cordon.protocol.catalog.Publish;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.ingest.WithdrawOutdatedBlocksResponse;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.transport.ClusterUnavailableException;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.storage.BlobNames;
import dev.cordon.storage.CatalogClient;
import dev.cordon.storage.DictionaryPaths;
import dev.cordon.storage.Lease;
import dev.cordon.storage.StorageClient;
import dev.cordon.storage.VersionConflictException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Ingests, releases and relabels files. Each operation publishes its dictionary segments in one step, sanitizes against
 * the whole dictionary, and publishes its files in one step, which checks that dictionary and removes what a corrected
 * policy no longer labels. An operation that ends early has therefore only added to the dictionary.
 */
public final class Ingester implements AutoCloseable {
    private static final int CALLS_PER_WORKER = 3;
    /** A file being cut, a block in flight and its serialized copy. */
    private static final long HEAP_BYTES_PER_CALL = 160 << 20;

    private static final int MAX_SANITIZING_ROUNDS = 8;
    /** A wait may last this many times the scan: a wasted round costs 4 times, and takes workers from other ingests. */
    private static final int MAX_WAIT_RATIO = 16;

    private final Transport transport;
    private final StorageClient storage;
    private final CatalogClient catalog;
    private final IngestWorkers workers;
    private final DictionaryMerger merger;
    private final Progress progress;
    private final int parallelism;

    private final Lease lease;
    private final RetainedBatches retained = RetainedBatches.createForHeap();

    /** Replaced by each operation, because a purge refuses the later blobs of the tags that were declared for its path. */
    private volatile String writerTag = "";

    private volatile LabelSummary summary = new LabelSummary();
    private volatile boolean hasOutdatedBlocks;

    /**
     * @param prunedDirectory when not empty, the directory whose other files are deleted
     * @param prunedPaths the only files that may be deleted there, or null for those that it holds at the start
     * @param inherited the policies that the sources inherit; the ingest fails if one of those datasets' policies changes
     */
    public record Options(
            boolean hold,
            boolean replace,
            String prunedDirectory,
            @Nullable List<String> prunedPaths,
            List<InheritedPolicy> inherited) {
        public Options(boolean hold, boolean replace, String prunedDirectory, InheritedPolicy... inherited) {
            this(hold, replace, prunedDirectory, null, List.of(inherited));
        }
    }

    /** @param skipped the existing versions of the files whose content was already there */
    public record Result(List<FileEntry> ingested, List<FileEntry> skipped) {}

    public record Rescan(FileEntry before, FileEntry after) {}

    /** @param earlierPolicies the policy of each existing file that this operation corrects, by path */
    private record Scan(
            List<ScannedFile> files,
            NewSegments segments,
            List<DatasetWitnesses> witnesses,
            Map<String, Policy> earlierPolicies) {}

    /** Sanitizes against one version of the dictionary, and publishes. */
    private interface RoundAction<T> {
        T runRound(List<String> statePaths) throws IOException;
    }

    /** @param parallelism calls in flight for files that this process reads, or null to size it by the workers and the heap */
    public Ingester(Transport transport, @Nullable Integer parallelism, Progress progress) {
        this.transport = transport;
        storage = StorageClient.create(transport);
        catalog = storage.catalog();
        workers = new IngestWorkers(transport, storage.blobs());
        merger = new DictionaryMerger(transport, storage, progress);
        this.progress = progress;
        int workerCount = transport.getConfig().getMembers(Role.TRUSTED_WORKER).size();
        this.parallelism = parallelism != null
                ? parallelism
                : Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_CALL, 1, CALLS_PER_WORKER * workerCount);

        lease = catalog.openLease();
    }

    public InheritedPolicy findInheritedPolicy(String directory) throws IOException {
        return InheritedPolicy.findPolicy(directory, catalog::listTables);
    }

    public Result ingestFiles(List<Source> sources, Options options) throws IOException {
        return ingestDatasets(List.of(sources), options);
    }

    /** Finds each dataset's values as an ingest of its own would, then sanitizes and publishes all files together. */
    public Result ingestDatasets(List<List<Source>> datasets, Options options) throws IOException {
        List<Source> sources = datasets.stream().flatMap(List::stream).toList();
        // Fails before any reading when the cluster is unavailable.
        beginOperation(sources.stream().map(Source::path).toList());
        List<String> prunedPaths =
                options.prunedPaths() != null || options.prunedDirectory().isEmpty()
                        ? options.prunedPaths()
                        : catalog.listFilePaths(options.prunedDirectory());
        Stopwatch scanTime = Stopwatch.createStarted();
        Scan scan;
        ExistingFiles existing;
        Publish.Builder publication;
        try (var _ = new ScanAnnouncement(catalog, writerTag)) {
            List<String> paths = Lists.transform(sources, Source::path);
            Map<String, FileEntry> earlierByPath = catalog.findFiles(paths, false);
            scan = scanFiles(datasets, earlierByPath, options.replace(), false, true);
            existing = new ExistingFiles(
                    transport, storage.blobs(), scan.files(), catalog.findFiles(paths, true), options);
            hasOutdatedBlocks = !options.prunedDirectory().isEmpty()
                    || !existing.getNewlyHeldFiles().isEmpty()
                    || existing.getChangedFiles().stream()
                            .anyMatch(file ->
                                    earlierByPath.containsKey(file.source().path()));
            publication = publishSegments(scan, existing.getLabelingFiles(), earlierByPath);
        }
        publication
                .setReplacedDirectory(options.prunedDirectory())
                .setExistingFileRule(
                        options.replace()
                                ? ExistingFileRule.EXISTING_FILE_RULE_REPLACE_DIFFERENT
                                : ExistingFileRule.EXISTING_FILE_RULE_SKIP_IDENTICAL);
        if (prunedPaths != null) {
            publication.getExpectedDeletionsBuilder().addAllPaths(prunedPaths);
        }
        for (InheritedPolicy inherited : options.inherited()) {
            publication.putExpectedPolicyHashes(
                    inherited.directory(), inherited.policy().computeHash());
        }
        // A version that the correction was computed from takes precedence.
        Map<String, Long> expectedVersions = new HashMap<>(existing.getExpectedVersions());
        expectedVersions.putAll(publication.getExpectedVersionsMap());
        publication.putAllExpectedVersions(expectedVersions).addAllFiles(existing.getNewlyHeldFiles());
        MovedRows moved = new MovedRows(
                Lists.transform(existing.getChangedFiles(), ScannedFile::source),
                existing.getFilesByPath(),
                MovedRows.findPrunedFiles(catalog, prunedPaths, sources));
        Result result = runRounds(scanTime.elapsed(), statePaths -> {
            List<FileEntry> ingested =
                    sanitizeFiles(existing.getChangedFiles(), statePaths, options.hold(), Purpose.INGEST, moved)
                            .stream()
                            .map(file -> file.toBuilder()
                                    .setHeld(existing.isHeld(file.getPath()))
                                    .setIsUnsent(
                                            existing.isUnsent(file.getPath()) && !moved.mayGetSentRows(file.getPath()))
                                    .addAllDictionaryBases(scan.segments().listBases(file.getPath()))
                                    .build())
                            .toList();
            ChangeResult published = publishFiles(
                    publication.clone(),
                    DatasetCheck.verifyFiles(
                            ingested, existing.getFilesByPath(), catalog::listTables, options.inherited()),
                    statePaths);
            return listOutcomes(ingested, existing.getSkippedFiles(), published, options.hold());
        });
        existing.reportWithdrawals(result.ingested(), progress);
        return publication.getSupersededSegmentPathsCount() == 0
                ? result
                : new Result(applyCorrection(result.ingested(), Purpose.REFRESH), result.skipped());
    }

    /** The catalog skips a file that a concurrent ingest has published meanwhile. */
    private Result listOutcomes(List<FileEntry> ingested, List<FileEntry> skipped, ChangeResult published, boolean hold)
            throws IOException {
        for (String path : hold ? published.getSkippedPathsList() : List.<String>of()) {
            catalog.setHeld(path, true);
        }
        Set<String> skippedPaths = Set.copyOf(published.getSkippedPathsList());
        return new Result(
                ingested.stream()
                        .filter(file -> !skippedPaths.contains(file.getPath()))
                        .toList(),
                Stream.concat(
                                skipped.stream(),
                                catalog.findFiles(published.getSkippedPathsList(), true).values().stream())
                        .toList());
    }

    /** Lets the held files at or below {@code path} leave, after a rescan of the outdated ones that never have. */
    public List<FileEntry> releaseFiles(String path) throws IOException {
        List<FileEntry> held =
                listIngestedFiles(path).stream().filter(FileEntry::getHeld).toList();
        beginOperation(held.stream().map(FileEntry::getPath).toList());
        // A restored catalog has no merged file.
        merger.mergeIfDue();
        return refreshFiles(held, true, Purpose.REFRESH);
    }

    /** Sanitizes the files at or below {@code path} again, with {@code policy} or else their own. Holds are kept. */
    public List<Rescan> relabelFiles(String path, @Nullable Policy policy) throws IOException {
        List<FileEntry> before = listIngestedFiles(path);
        beginOperation(before.stream().map(FileEntry::getPath).toList());
        List<Rescan> rescans = new ArrayList<>(relabelVersions(before, policy));
        Set<String> supersededHashes = before.stream()
                .map(file -> file.getTable().getPolicyHash())
                .filter(hash -> policy != null && !hash.equals(policy.computeHash()))
                .collect(Collectors.toSet());
        // Until the publication, concurrent ingests could add files that inherit a superseded policy.
        while (!supersededHashes.isEmpty()) {
            Set<String> relabeledPaths =
                    rescans.stream().map(rescan -> rescan.after().getPath()).collect(Collectors.toSet());
            List<FileEntry> added = listIngestedFiles(path).stream()
                    .filter(file -> supersededHashes.contains(file.getTable().getPolicyHash())
                            && !relabeledPaths.contains(file.getPath()))
                    .toList();
            if (added.isEmpty()) {
                break;
            }
            declareWriter(Lists.transform(added, FileEntry::getPath));
            rescans.addAll(relabelVersions(added, policy));
        }
        return rescans;
    }

    private List<Rescan> relabelVersions(List<FileEntry> before, @Nullable Policy policy) throws IOException {
        List<Source> sources = new ArrayList<>();
        for (FileEntry file : before) {
            sources.add(Source.openStoredFile(storage, file, policy));
            TypedOriginals.verifyStoredFile(storage, file, sources.getLast().policy());
        }
        Map<String, FileEntry> beforeByPath = Maps.uniqueIndex(before, FileEntry::getPath);
        Scan scan = scanFiles(List.of(sources), beforeByPath, true, true, true);
        Publish.Builder publication = publishSegments(scan, scan.files(), beforeByPath);
        List<FileEntry> after = runRounds(Duration.ZERO, statePaths -> {
            List<FileEntry> sanitized = sanitizeFiles(scan.files(), statePaths, false, Purpose.RELABEL, MovedRows.NONE);
            return replaceVersions(
                    publication.clone(),
                    policy == null ? before : confirmPolicy(before, sanitized),
                    sanitized,
                    false,
                    statePaths);
        });
        return Streams.zip(
                        before.stream(),
                        (publication.getSupersededSegmentPathsCount() == 0
                                        ? after
                                        : applyCorrection(after, Purpose.RELABEL))
                                .stream(),
                        Rescan::new)
                .toList();
    }

    /** Returns {@code before} with what its next versions inherit from a given policy: they count as not moved, and may be tightened. */
    private static List<FileEntry> confirmPolicy(List<FileEntry> before, List<FileEntry> after) throws IOException {
        List<FileEntry> confirmed = new ArrayList<>();
        for (FileEntry file : before) {
            boolean isTightened = file.getHasRelabeledPolicy()
                    || DatasetCheck.withholdsMore(after.get(confirmed.size()).getTable(), file.getTable());
            confirmed.add(file.toBuilder()
                    .clearFormerPaths()
                    .setHasRelabeledPolicy(isTightened)
                    .build());
        }
        return confirmed;
    }

    /** Sanitizes {@code published} again, since they were sanitized against the values that their publication removed. */
    private List<FileEntry> applyCorrection(List<FileEntry> published, Purpose purpose) throws IOException {
        merger.mergeIfDue();
        Map<String, FileEntry> currentByPath =
                new HashMap<>(catalog.findFiles(Lists.transform(published, FileEntry::getPath), true));
        refreshFiles(currentByPath.values().stream().filter(FileEntry::hasTable).toList(), false, purpose)
                .forEach(file -> currentByPath.put(file.getPath(), file));
        return published.stream()
                .map(file -> currentByPath.getOrDefault(file.getPath(), file))
                .toList();
    }

    /**
     * Publishes {@code files} again, after sanitizing those that the dictionary has outdated. A release keeps the blocks
     * that the pool may have, since it could compare two versions. They are searched like any released block instead.
     */
    private List<FileEntry> refreshFiles(List<FileEntry> files, boolean release, Purpose purpose) throws IOException {
        return runRounds(Duration.ZERO, statePaths -> {
            String version = DictionaryPaths.computeVersion(statePaths);
            // An upgrade checks no held file against its new rules.
            long upgradeVersion = KeptVersions.readVersion(catalog, DictionaryPaths.COMPLETE);
            List<ScannedFile> outdated = new ArrayList<>();
            for (FileEntry file : files) {
                if (!file.getTable().getDictionaryVersion().equals(version)
                        && (!release
                                || file.getIsUnsent()
                                || DictionaryPaths.parseFileVersion(
                                                file.getTable().getDictionaryVersion())
                                        < upgradeVersion)) {
                    Source source = Source.openStoredFile(storage, file, null);
                    TypedOriginals.verifyStoredFile(storage, file, source.policy());
                    outdated.add(new ScannedFile(source, file.getContentHash(), null));
                }
            }
            Map<String, FileEntry> sanitizedByPath = outdated.isEmpty()
                    ? Map.of()
                    : Maps.uniqueIndex(
                            sanitizeFiles(outdated, statePaths, false, purpose, MovedRows.NONE), FileEntry::getPath);
            return replaceVersions(
                    Publish.newBuilder(),
                    files,
                    Lists.transform(files, file -> sanitizedByPath.getOrDefault(file.getPath(), file)),
                    release,
                    statePaths);
        });
    }

    /**
     * Stores all entries of the files that have a purged content as a base, and erases that content's segments. Returns the
     * paths whose old versions still keep such segments.
     */
    public List<String> erasePurgedBases() throws IOException {
        BaseDependents dependents = catalog.listBaseDependents();
        if (dependents.getCurrentPathsCount() > 0) {
            upgradeDictionary();
            List<FileEntry> files = catalog.findFiles(dependents.getCurrentPathsList(), true).values().stream()
                    .filter(FileEntry::hasTable)
                    .toList();
            rebuildSegments(files);
            catalog.changeDictionary(ChangeDictionary.newBuilder()
                    .addAllCompleteVersions(Lists.transform(files, FileEntry::getVersion)));
            dependents = catalog.listBaseDependents();
            if (dependents.getCurrentPathsCount() > 0) {
                throw new IOException(dependents.getCurrentPaths(0) + " was replaced during its rescan");
            }
        }
        return dependents.getRetiredPathsList();
    }

    /** Completes earlier purges: has the workers subtract their segments from the merged dictionary, if it counts any. */
    public static void erasePurgedEntries(Transport transport) throws IOException {
        if (!new CatalogClient(transport.getCoordinator())
                .listFilePaths(DictionaryPaths.REMOVED)
                .isEmpty()) {
            new DictionaryMerger(transport, StorageClient.create(transport), Progress.NONE).mergeIfDue();
        }
    }

    /** Completes the dictionary of an earlier release, or marks an empty one as complete. Every operation does this first. */
    public void upgradeDictionary() throws IOException {
        if (!catalog.listFilePaths(DictionaryPaths.STATE).contains(DictionaryPaths.COMPLETE)) {
            try (TaskPool files = new TaskPool(parallelism)) {
                new DictionaryUpgrade(transport, storage, workers, files, progress)
                        .upgradeFiles(listIngestedFiles("/"), this::rebuildSegments);
            }
        }
    }

    private void rebuildSegments(List<FileEntry> stored) throws IOException {
        declareWriter(stored.stream().map(FileEntry::getPath).toList());
        List<Source> sources = new ArrayList<>();
        for (FileEntry file : stored) {
            sources.add(Source.openStoredFile(storage, file, null));
        }
        Scan scan = scanFiles(List.of(sources), Map.of(), false, true, false);
        publishSegments(scan, scan.files(), Map.of());
    }

    /** Has the workers search the released blocks for later labels, and waits for that up to {@code timeout}. */
    public static WithdrawOutdatedBlocksResponse withdrawOutdatedBlocks(Transport transport, Duration timeout)
            throws IOException {
        return waitForSearch(transport, timeout, 0);
    }

    /** As {@link #withdrawOutdatedBlocks}, but goes on waiting for the search whose ID an incomplete response gave. */
    public static WithdrawOutdatedBlocksResponse waitForSearch(Transport transport, Duration timeout, long searchId)
            throws IOException {
        return new IngestWorkers(transport, StorageClient.create(transport).blobs())
                .withdrawOutdatedBlocks(timeout, searchId);
    }

    /** Whether the last operation may have taken blocks from the untrusted pool, by a replacement or a hold. */
    public boolean hasOutdatedBlocks() {
        return hasOutdatedBlocks;
    }

    /** What the last operation withheld. */
    public LabelSummary getSummary() {
        return summary;
    }

    @Override
    public void close() {

        lease.close();
    }

    public List<FileEntry> listIngestedFiles(String path) throws IOException {
        return catalog.listFiles(path).stream().filter(FileEntry::hasTable).toList();
    }

    private void beginOperation(List<String> paths) throws IOException {
        upgradeDictionary();
        hasOutdatedBlocks = false;
        declareWriter(paths);
    }

    private void declareWriter(List<String> paths) throws IOException {
        writerTag = BlobNames.createWriterTag();
        catalog.declareIngest(
                paths.stream().map(path -> createDeclaration(path, "")).toList());
    }

    private FileEntry createDeclaration(String path, String contentHash) {
        return FileEntry.newBuilder()
                .setPath(path)
                .setContentHash(contentHash)
                .setWriterTag(writerTag)
                .build();
    }

    private List<FileEntry> replaceVersions(
            Publish.Builder publication,
            List<FileEntry> before,
            List<FileEntry> after,
            boolean release,
            List<String> statePaths)
            throws IOException {
        List<FileEntry> replacements = Streams.zip(
                        before.stream(),
                        after.stream(),
                        (old, replacement) -> replacement.toBuilder()
                                .clearDictionaryBases()
                                .addAllDictionaryBases(old.getDictionaryBasesList())
                                .setVersion(old.getVersion())
                                .setHeld(old.getHeld() && !release)
                                .setIsUnsent(old.getIsUnsent() && !release)
                                .setHasRelabeledPolicy(old.getHasRelabeledPolicy())
                                .clearFormerPaths()
                                .addAllFormerPaths(old.getFormerPathsList())
                                .build())
                .toList();
        hasOutdatedBlocks |= Streams.zip(
                        before.stream(),
                        after.stream(),
                        (old, replacement) -> !old.getHeld()
                                && !Lists.transform(old.getBlocksList(), Block::getSanitizedId)
                                        .equals(Lists.transform(replacement.getBlocksList(), Block::getSanitizedId)))
                .anyMatch(isOutdated -> isOutdated);
        publishFiles(
                publication
                        .setExistingFileRule(ExistingFileRule.EXISTING_FILE_RULE_REPLACE_VERSION)
                        .setKeepsHolds(!release),
                replacements,
                statePaths);
        return replacements;
    }

    /** A held file may be outdated, since its release sanitizes it again. */
    private ChangeResult publishFiles(Publish.Builder publication, List<FileEntry> files, List<String> statePaths)
            throws IOException {
        if (!files.stream().allMatch(FileEntry::getHeld)) {
            publication.setDictionaryVersion(DictionaryPaths.computeVersion(statePaths));
        }
        try {
            return catalog.publishFiles(publication.addAllFiles(files).build());
        } catch (VersionConflictException e) {
            if (!publication.getDictionaryVersion().isEmpty()) {
                verifyDictionary(publication.getDictionaryVersion());
            }
            throw e;
        }
    }

    /** @param storesAllEntries as in {@link NewSegments#chooseBases} */
    private Scan scanFiles(
            List<List<Source>> datasets,
            Map<String, FileEntry> existingByPath,
            boolean replacesPolicies,
            boolean storesAllEntries,
            boolean refusesProblems)
            throws IOException {
        List<Source> sources = datasets.stream().flatMap(List::stream).toList();
        Map<String, Policy> earlierPolicies =
                replacesPolicies ? PolicyCorrection.findCorrectedPolicies(sources, existingByPath) : Map.of();
        NewSegments segments = new NewSegments(storage, writerTag);
        // A correction may change the segments of the existing version.
        segments.chooseBases(sources, existingByPath, storesAllEntries || !earlierPolicies.isEmpty());
        List<ScannedFile> files = new ArrayList<>();
        List<DatasetWitnesses> witnesses = new ArrayList<>();
        for (List<Source> dataset : datasets) {
            witnesses.add(new DatasetWitnesses(transport, storage, writerTag, dataset, progress));
            // An upgrade, which refuses no file, publishes none either, and so no segment with a witness.
            files.addAll(
                    collectValues(dataset, segments, refusesProblems ? witnesses.getLast() : null, refusesProblems));
        }
        return new Scan(files, segments, witnesses, earlierPolicies);
    }

    private List<ScannedFile> collectValues(
            List<Source> sources, NewSegments segments, @Nullable DatasetWitnesses witnesses, boolean refusesProblems)
            throws IOException {
        try (FilePasses passes = createPasses(sources, segments)) {
            return ValueScan.scanFiles(sources, passes, segments, witnesses, refusesProblems, progress);
        }
    }

    private PolicyCorrection prepareCorrection(Scan scan, Map<String, FileEntry> existingByPath) throws IOException {
        if (scan.earlierPolicies().isEmpty()) {
            return PolicyCorrection.NONE;
        }
        NewSegments unlabeled = scan.segments().createComplement(scan.files());
        List<Source> sources = scan.files().stream()
                .map(ScannedFile::source)
                .map(source -> source.withPolicy(scan.earlierPolicies().getOrDefault(source.path(), source.policy())))
                .toList();
        List<ScannedFile> rescanned;
        try {
            rescanned = collectValues(sources, unlabeled, null, false);
        } catch (ClusterUnavailableException e) {
            throw e;
        } catch (IOException e) {
            progress.reportWarning(
                    "what the earlier policy labeled stays in the dictionary, since it cannot read the new files: "
                            + e.getMessage());
            return PolicyCorrection.NONE;
        }
        for (int index = 0; index < rescanned.size(); index++) {
            ScannedFile file = scan.files().get(index);
            file.verifyUnchanged(file.contentHash().equals(rescanned.get(index).contentHash()));
        }
        return PolicyCorrection.create(
                storage,
                writerTag,
                scan.files(),
                Maps.filterKeys(existingByPath, scan.earlierPolicies()::containsKey),
                unlabeled,
                scan.segments().listRequiredPaths(scan.files()));
    }

    private FilePasses createPasses(List<Source> sources, NewSegments segments) {
        return sources.stream().allMatch(source -> source.remote() != null)
                ? new WorkerPasses(transport, storage.blobs(), writerTag, segments)
                : new LocalPasses(parallelism, parallelism, segments, workers, retained);
    }

    /** Adds the values of {@code files} to the dictionary. Returns the part of their publication that concerns it. */
    private Publish.Builder publishSegments(Scan scan, List<ScannedFile> files, Map<String, FileEntry> existingByPath)
            throws IOException {
        PolicyCorrection correction = prepareCorrection(scan, existingByPath);
        catalog.declareIngest(files.stream()
                .map(file -> createDeclaration(file.source().path(), file.contentHash()))
                .toList());
        List<FileEntry> segments = new ArrayList<>(correction.remainders());
        files.forEach(file -> segments.addAll(scan.segments().listOwnSegments(file)));
        NewSegments.publishSegments(storage, segments);
        merger.mergeIfDue();
        return Publish.newBuilder()
                .addAllWitnessedSegments(scan.witnesses().stream()
                        .flatMap(witnesses -> witnesses.listSegments(files).stream())
                        .collect(
                                Collectors.toMap(FileEntry::getPath, entry -> entry, (first, _) -> first, TreeMap::new))
                        .values())
                .addAllRequiredSegmentPaths(scan.segments().listRequiredPaths(files))
                .addAllRequiredSegmentPaths(Lists.transform(correction.remainders(), FileEntry::getPath))
                .addAllSupersededSegmentPaths(correction.supersededPaths())
                .putAllExpectedVersions(correction.expectedVersions());
    }

    private String readDictionaryVersion() throws IOException {
        return DictionaryPaths.computeVersion(catalog.listFilePaths(DictionaryPaths.STATE));
    }

    /** Starts over when a concurrent command has changed the dictionary. */
    private <T> T runRounds(Duration scanTime, RoundAction<T> action) throws IOException {
        Stopwatch sanitizingTime = Stopwatch.createStarted();
        for (int roundIndex = 0; roundIndex < MAX_SANITIZING_ROUNDS; roundIndex++) {
            ScanAnnouncement.waitForScans(
                    catalog, scanTime.multipliedBy(MAX_WAIT_RATIO).plus(sanitizingTime.elapsed()));
            try {
                return action.runRound(catalog.listFilePaths(DictionaryPaths.STATE));
            } catch (DictionaryChangedException e) {
                // The next round uses the new version.
            }
        }
        throw new IOException("Other ingests changed the dictionary during each of " + MAX_SANITIZING_ROUNDS
                + " attempts, so no file was published; ingest with --hold, and release when all have finished");
    }

    /** Returns the stored but unpublished files. Unless they will be held, a change of the dictionary ends the pass. */
    private List<FileEntry> sanitizeFiles(
            List<ScannedFile> scanned, List<String> statePaths, boolean hold, Purpose purpose, MovedRows moved)
            throws IOException {
        String version = DictionaryPaths.computeVersion(statePaths);
        SanitizedFiles sanitized = new SanitizedFiles(catalog, version);
        List<ScannedFile> remaining = sanitized.adoptStagedFiles(scanned);
        if (remaining.size() < scanned.size()) {
            progress.reportWarning("resuming: %,d of %,d file(s) were sanitized by an earlier attempt"
                    .formatted(scanned.size() - remaining.size(), scanned.size()));
        }
        Pass pass = new Pass(sanitized, statePaths, hold, purpose);
        MovedRows.Search search = moved.startSearch(transport, storage, writerTag, statePaths, progress);
        runPass(pass, remaining, search.checkKeptFiles());
        List<FileEntry> files =
                Lists.transform(scanned, file -> sanitized.getFile(file.source().path()));
        if (search.checkChangedBlocks(files).orElse(null) instanceof MovedRows.Fields fields) {
            runPass(pass, scanned, fields);
        }
        return List.copyOf(files);
    }

    private record Pass(SanitizedFiles sanitized, List<String> statePaths, boolean hold, Purpose purpose) {}

    private void runPass(Pass pass, List<ScannedFile> remaining, MovedRows.Fields movedFields) throws IOException {
        List<String> statePaths = pass.statePaths();
        String version = DictionaryPaths.computeVersion(statePaths);
        List<Source> sources = Lists.transform(remaining, ScannedFile::source);
        summary = new LabelSummary();
        Collection<FileEntry> replaced =
                catalog.findFiles(Lists.transform(sources, Source::path), true).values();
        FilePasses.Round round = new FilePasses.Round(
                writerTag,
                version,
                DictionaryPaths.computeIndexHash(statePaths),
                progress.startPass("sanitizing", sources),
                summary,
                EarlierBlocks.confirmBlocks(transport, replaced),
                KeptVersions.selectVersions(storage, replaced, statePaths, pass.purpose())
                        .withMovedFields(movedFields));
        try (FilePasses passes = createPasses(sources, new NewSegments(storage, writerTag))) {
            passes.sanitizeFiles(remaining, round, entry -> {
                if (pass.sanitized().addFile(entry) && !pass.hold()) {
                    verifyDictionary(version);
                }
            });
        } catch (DictionaryChangedException e) {
            throw e;
        } catch (IOException e) {
            try {
                pass.sanitized().stageFiles();
            } catch (IOException stagingFailure) {
                e.addSuppressed(stagingFailure);
            }
            throw e;
        }
    }

    private void verifyDictionary(String version) throws IOException {
        if (!version.equals(readDictionaryVersion())) {
            throw new DictionaryChangedException();
        }
    }

    @SuppressWarnings("serial")
    private static final class DictionaryChangedException extends IOException {}
}
