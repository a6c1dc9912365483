package dev.cordon.storage;

import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.transport.CoordinatorCaller;
import dev.cordon.protocol.transport.Transport;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A process's clients of the catalog and of the blobs, and file streams over them. */
public record StorageClient(CatalogClient catalog, BlobClient blobs) {
    /** For any process other than a trusted worker. */
    public static StorageClient create(Transport transport) {
        return create(transport, null);
    }

    public static StorageClient create(Transport transport, BlobClient.@Nullable Worker worker) {
        CatalogClient catalog = new CatalogClient(transport.getCoordinator());
        return new StorageClient(catalog, new BlobClient(transport, catalog, worker, Duration.ZERO));
    }

    /** For job drivers, whose listings, reads and writes wait out a failover as their submissions do. */
    public static StorageClient createForDrivers(Transport transport) {
        CatalogClient catalog =
                new CatalogClient(transport.getCoordinator(), transport.getCoordinator()::getDriverTimeout);
        return new StorageClient(catalog, new BlobClient(transport, catalog, null, CoordinatorCaller.FAILOVER_TIMEOUT));
    }

    /** For code that may catch an outage and go on with incomplete data: the view changes no file after one. */
    public StorageClient createFailStopView() {
        CatalogClient view = catalog.createFailStopView();
        return new StorageClient(view, new BlobClient(blobs, view));
    }

    /** For the tasks of a running job, or for job 0; see {@link CatalogClient#getJobView}. */
    public StorageClient getJobView(long jobId) {
        return new StorageClient(catalog.getJobView(jobId), blobs);
    }

    /** Reads exactly this version, also after it is replaced or deleted. {@code file} must include its blocks. */
    public FileVersionInputStream openFile(FileEntry file) {
        return new FileVersionInputStream(blobs, catalog.openLease(), file);
    }

    /** Writes raw blobs without publishing them. */
    public BlobOutputStream createBlobStream() {
        return new BlobOutputStream(blobs, catalog.openLease(), BlobNames::createWriterTag);
    }

    /** Writes raw blobs that any purge after the job's end erases, unless they are published. */
    public BlobOutputStream createJobBlobStream(long jobId) {
        return new BlobOutputStream(blobs, catalog.openLease(), () -> BlobNames.computeJobWriterTag(jobId));
    }

    /** Writes raw blobs that a purge of {@code path} erases, also before they are published. */
    public BlobOutputStream createDeclaredBlobStream(String path) {
        return new BlobOutputStream(blobs, catalog.openLease(), () -> {
            String writerTag = BlobNames.createWriterTag();
            catalog.declareIngest(List.of(
                    FileEntry.newBuilder().setPath(path).setWriterTag(writerTag).build()));
            return writerTag;
        });
    }
}
