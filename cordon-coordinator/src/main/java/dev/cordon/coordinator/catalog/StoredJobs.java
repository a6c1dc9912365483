package dev.cordon.coordinator.catalog;

import com.google.common.base.Splitter;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.cordon.protocol.cataloglog.StoredJob;
import dev.cordon.protocol.job.InputFile;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.job.JobSpec;
import dev.cordon.protocol.job.JobState;
import dev.cordon.protocol.pool.LinkBytes;
import dev.cordon.storage.JarPaths;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Derives the fields of a {@link StoredJob} from its spec, its reports and the gateways' totals. */
final class StoredJobs {
    /** A report names at most this many input paths; a larger input is named by its directories. */
    private static final int INPUT_PATH_LIMIT = 256;

    private StoredJobs() {}

    static List<String> summarizeInputPaths(List<InputFile> inputs) {
        List<String> paths = inputs.stream().map(InputFile::getPath).distinct().toList();
        while (paths.size() > INPUT_PATH_LIMIT) {
            paths = paths.stream().map(CatalogPaths::getParent).distinct().toList();
        }
        return paths;
    }

    static StoredJob mergeLinkBytes(StoredJob job, long incarnation, LinkBytes bytes) {
        LinkBytes earlier = job.getLinkBytesByIncarnationOrDefault(incarnation, LinkBytes.getDefaultInstance());
        StoredJob.Builder merged = job.toBuilder()
                .putLinkBytesByIncarnation(
                        incarnation,
                        LinkBytes.newBuilder()
                                .setToUntrusted(Math.max(earlier.getToUntrusted(), bytes.getToUntrusted()))
                                .setToTrusted(Math.max(earlier.getToTrusted(), bytes.getToTrusted()))
                                .build());
        Collection<LinkBytes> totals = merged.getLinkBytesByIncarnationMap().values();
        raiseLinkBytes(
                merged.getReportBuilder(),
                totals.stream().mapToLong(LinkBytes::getToUntrusted).sum(),
                totals.stream().mapToLong(LinkBytes::getToTrusted).sum());
        return merged.build();
    }

    /** The scheduler's count and the recorded totals are both lower bounds. */
    private static JobReport.Builder raiseLinkBytes(JobReport.Builder report, long toUntrusted, long toTrusted) {
        return report.setLinkBytesToUntrusted(Math.max(report.getLinkBytesToUntrusted(), toUntrusted))
                .setLinkBytesToTrusted(Math.max(report.getLinkBytesToTrusted(), toTrusted));
    }

    /** What the submission fixed cannot be changed by a later report. */
    static JobReport.Builder mergeReport(StoredJob job, JobReport report) {
        JobReport submitted = job.getReport();
        JobReport.Builder merged = report.toBuilder()
                .clearExternalWrites()
                .clearFailedTaskId()
                .clearOutputTable()
                .setHadWritePermit(submitted.getHadWritePermit()
                        || report.getExternalWritesMap().values().stream().anyMatch(write -> !write.getFinished()))
                .setWroteExternally(submitted.getWroteExternally() || report.getExternalWritesCount() > 0);
        if (report.getState() == JobState.JOB_STATE_RUNNING) {
            merged.putAllExternalWrites(submitted.getExternalWritesMap())
                    .putAllExternalWrites(report.getExternalWritesMap());
        }
        if (submitted.hasOutputTable()) {
            merged.setOutputTable(submitted.getOutputTable());
        }
        return raiseLinkBytes(merged, submitted.getLinkBytesToUntrusted(), submitted.getLinkBytesToTrusted())
                .setName(submitted.getName())
                .setOutputPath(submitted.getOutputPath())
                .setSubmittedMillis(submitted.getSubmittedMillis())
                .setUser(submitted.getUser())
                .setInputSanitizedBytes(submitted.getInputSanitizedBytes())
                .setInputWithdrawnBytes(submitted.getInputWithdrawnBytes())
                .setRunId(submitted.getRunId())
                .setStageName(submitted.getStageName())
                .setAdopted(submitted.getAdopted())
                .clearInputPaths()
                .addAllInputPaths(submitted.getInputPathsList());
    }

    static String digestSettings(JobSpec spec) {
        Hasher hasher = Hashing.sha256().newHasher();
        new TreeMap<>(spec.getSettingsMap())
                .forEach((name, value) -> hasher.putUnencodedChars('\0' + name + '\0' + value));
        return hasher.hash().toString();
    }

    static List<String> listSideFilePaths(JobSpec spec) {
        List<String> cachePaths = listCachePaths(spec);
        return Stream.concat(
                        cachePaths.stream(),
                        spec.getJarPathsList().stream()
                                .flatMap(jarPath -> JarPaths.findSourcePath(jarPath).stream())
                                .filter(path -> !cachePaths.contains(path)))
                .toList();
    }

    private static List<String> listCachePaths(JobSpec spec) {
        return Stream.of("mapreduce.job.cache.files", "mapreduce.job.cache.archives")
                .flatMap(name -> Splitter.on(',')
                        .trimResults()
                        .omitEmptyStrings()
                        .splitToStream(spec.getSettingsOrDefault(name, "")))
                .flatMap(uri -> findPath(uri).stream())
                .toList();
    }

    private static Optional<String> findPath(String uri) {
        try {
            return Optional.ofNullable(new URI(uri).getPath()).filter(path -> path.startsWith(CatalogPaths.ROOT));
        } catch (URISyntaxException e) {
            return Optional.empty();
        }
    }
}
