package dev.cordon.loader;

import com.google.common.collect.Maps;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.cordon.ingest.InvalidInputException;
import dev.cordon.loader.FileTaskDispatcher.Task;
import dev.cordon.protocol.catalog.PathStatus;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.load.ExportStep;
import dev.cordon.protocol.load.ExternalFiles;
import dev.cordon.protocol.load.FileTask;
import dev.cordon.protocol.load.ListExternalFilesRequest;
import dev.cordon.protocol.load.LoadServiceGrpc;
import dev.cordon.protocol.load.SourceLocation;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.transport.ClusterMembers;
import dev.cordon.protocol.transport.ClusterUnavailableException;
import dev.cordon.protocol.transport.Failures;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.storage.StorageClient;
import io.grpc.StatusException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Has trusted workers list the files of an external file system, and export files to one. */
public final class ExternalFileClient {
    private static final Duration LISTING_TIMEOUT = Duration.ofMinutes(10);

    private final Transport transport;
    private final StorageClient storage;
    private final IngestWorkers workers;

    public ExternalFileClient(Transport transport) {
        this.transport = transport;
        storage = StorageClient.create(transport);
        workers = new IngestWorkers(transport, storage.blobs());
    }

    /** Whether a command's argument names an external file system, and not a path on the client. */
    public static boolean isUri(String argument) {
        return argument.matches("(?s)[a-zA-Z][a-zA-Z0-9+.-]*://.*");
    }

    /** Adds the files at {@code uri}, which every worker sees. */
    public void addSharedFiles(String uri, SourceList sources) throws IOException {
        ListExternalFilesRequest request =
                ListExternalFilesRequest.newBuilder().setUri(uri).build();
        addListings(uri, Map.of("", workers.callLoadService(stub -> stub.listExternalFiles(request))), sources);
    }

    /** Adds the files that each worker has of its own at {@code uri}. All workers must answer. */
    public void addShardedFiles(String uri, SourceList sources) throws IOException {
        ClusterMembers.checkKnown(transport, Role.TRUSTED_WORKER);
        List<String> workerIds = FileTaskDispatcher.listWorkerIds(transport);
        try (TaskPool pool = new TaskPool(workerIds.size())) {
            List<ExternalFiles> shards = pool.mapItems(workerIds, workerId -> listShard(uri, workerId));
            addListings(uri, Maps.toMap(workerIds, workerId -> shards.get(workerIds.indexOf(workerId))), sources);
        }
    }

    private ExternalFiles listShard(String uri, String workerId) throws IOException {
        try {
            return LoadServiceGrpc.newBlockingV2Stub(transport.getChannel(workerId))
                    .withDeadlineAfter(LISTING_TIMEOUT)
                    .listExternalFiles(
                            ListExternalFilesRequest.newBuilder().setUri(uri).build());
        } catch (StatusException e) {
            String message = "Worker " + workerId + " cannot list its shard: " + IngestWorkers.describeFailure(e);
            throw Failures.isUnreachable(e.getStatus())
                    ? new ClusterUnavailableException(message, e)
                    : new IOException(message, e);
        }
    }

    /** @param listings by worker ID, which is empty for the files that every worker sees */
    static void addListings(String uri, Map<String, ExternalFiles> listings, SourceList sources)
            throws InvalidInputException {
        if (listings.values().stream().allMatch(listing -> listing.getFilesCount() == 0)) {
            throw new InvalidInputException(uri + ": the directory has no file to ingest");
        }
        for (Map.Entry<String, ExternalFiles> entry : listings.entrySet()) {
            ExternalFiles listing = entry.getValue();
            String location = entry.getKey().isEmpty() ? "" : " on " + entry.getKey();
            if (listing.getIsFile() && sources.requiresDirectories()) {
                throw new InvalidInputException(uri + location
                        + ": with --datasets, a source is a directory that ends with its dataset's name");
            }
            if (listing.getFilesCount() == 0 && listing.getEmptyDirectoriesCount() > 0) {
                throw new InvalidInputException(uri + location + ": the shard has no file to ingest. Mount its"
                        + " volume, or create the file " + SourceList.EMPTY_MARKER + " in each empty directory");
            }
            for (SourceLocation file : listing.getFilesList()) {
                sources.addRemoteFile(new Source.Remote(file, entry.getKey()));
            }
            listing.getEmptyDirectoriesList()
                    .forEach(path -> sources.addEmptyDirectory(uri + "/" + path + location, path));
        }
    }

    /** Copies one state of the files at or below {@code path} into the new directory {@code uri}, and returns them. */
    public List<FileEntry> exportFiles(String path, String uri, Progress progress) throws IOException {
        try (var _ = storage.catalog().openLease()) {
            List<PathStatus> statuses = storage.catalog().listExportedTree(path, uri);
            List<FileEntry> files = statuses.stream()
                    .filter(status -> !status.getDirectory())
                    .map(PathStatus::getEntry)
                    .toList();
            if (files.isEmpty()) {
                throw new InvalidInputException(path + " has no file to export");
            }
            Hasher digest = Hashing.sha256().newHasher();
            List<Source.Remote> remotes = new ArrayList<>();
            for (FileEntry file : files) {
                int prefixLength = file.getPath().equals(path)
                        ? path.lastIndexOf('/') + 1
                        : path.replaceFirst("/?$", "/").length();
                String relativePath = file.getPath().substring(prefixLength);
                digest.putUnencodedChars(relativePath).putChar('\0');
                file.getBlocksList().forEach(block -> digest.putUnencodedChars(block.getBlobId()));
                remotes.add(new Source.Remote(
                        SourceLocation.newBuilder()
                                .setStored(file)
                                .setRelativePath(relativePath)
                                .build(),
                        ""));
            }
            ExportStep step = ExportStep.newBuilder()
                    .setTargetUri(uri)
                    .setContentDigest(digest.hash().toString().substring(0, 32))
                    .build();
            List<Task> tasks = FileTaskDispatcher.batchFiles(transport, remotes, Function.identity(), _ -> "").stream()
                    .map(batch -> new Task(batch, () -> createExportTask(step, batch), _ -> {}))
                    .toList();
            long byteCount = files.stream().mapToLong(FileEntry::getLength).sum();
            FileTaskDispatcher.runTasks(transport, tasks, progress.startPass("exporting", byteCount));
            ExportStep.Builder commit = step.toBuilder().addAllEmptyDirectories(listEmptyDirectories(path, statuses));
            remotes.forEach(file -> commit.putLengthsByPath(
                    file.location().getRelativePath(),
                    file.location().getStored().getLength()));
            Duration timeout = IngestWorkers.CALL_TIMEOUT
                    .plusSeconds(files.size())
                    .plus(FileTaskDispatcher.computeRenameTimeout(byteCount));
            workers.callLoadService(stub -> stub.withDeadlineAfter(timeout).commitExport(commit.build()));
            return files;
        }
    }

    /** Returns paths relative to {@code root}, whose descendants are {@code statuses}. */
    private static List<String> listEmptyDirectories(String root, List<PathStatus> statuses) {
        Set<String> parents = statuses.stream()
                .map(status -> status.getEntry().getPath())
                .map(path -> path.substring(0, path.lastIndexOf('/')))
                .collect(Collectors.toSet());
        int prefixLength = root.replaceFirst("/?$", "/").length();
        return statuses.stream()
                .filter(PathStatus::getDirectory)
                .map(status -> status.getEntry().getPath())
                .filter(path -> !parents.contains(path))
                .map(path -> path.substring(prefixLength))
                .toList();
    }

    private static FileTask createExportTask(ExportStep step, List<Source.Remote> files) {
        FileTask.Builder task = FileTask.newBuilder().setExport(step);
        files.forEach(file -> task.addFilesBuilder().setLocation(file.location()));
        return task.build();
    }
}
