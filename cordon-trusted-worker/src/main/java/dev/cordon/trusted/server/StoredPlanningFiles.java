package dev.cordon.trusted.server;

import dev.cordon.format.BlockView;
import dev.cordon.format.OriginalView;
import dev.cordon.ingest.block.OriginalBlock;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.storage.ApprovalPaths;
import dev.cordon.storage.StorageClient;
import dev.cordon.trusted.ingest.SanitizedBlockService;
import dev.cordon.trusted.ingest.WorkerDictionary;
import dev.cordon.trusted.plan.Approval;
import dev.cordon.trusted.plan.PlanningFiles;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The catalog and the replicated blobs. */
record StoredPlanningFiles(StorageClient storage, WorkerDictionary dictionary, Map<String, Approval> approvalsByHash)
        implements PlanningFiles {
    private static final Logger LOG = LoggerFactory.getLogger(StoredPlanningFiles.class);

    StoredPlanningFiles(StorageClient storage, WorkerDictionary dictionary) {
        this(storage, dictionary, new ConcurrentHashMap<>());
    }

    /** An approval whose content is missing or damaged has no effect. */
    @Override
    public synchronized List<Approval> listApprovals() throws IOException {
        List<String> hashes = ApprovalPaths.listApprovedHashes(storage.catalog());
        approvalsByHash.keySet().retainAll(Set.copyOf(hashes));
        for (String hash : hashes) {
            if (!approvalsByHash.containsKey(hash)) {
                try (InputStream content = openFile(storage.catalog().getFile(ApprovalPaths.getContentPath(hash)))) {
                    Approval approval = Approval.read(content);
                    if (!approval.hash().equals(hash)) {
                        throw new IOException("its content has the hash " + approval.hash());
                    }
                    approvalsByHash.put(hash, approval);
                } catch (IOException e) {
                    LOG.warn("The approval {} is ignored: {}", hash, e.getMessage());
                }
            }
        }
        return hashes.stream()
                .map(approvalsByHash::get)
                .filter(Objects::nonNull)
                .toList();
    }

    @Override
    public boolean isSuspended(String codeHash) throws IOException {
        return storage.catalog()
                .findStatus(ApprovalPaths.getSuspensionPath(codeHash))
                .isPresent();
    }

    @Override
    public BlockView openSanitized(Block block) throws IOException {
        return OriginalBlock.open(storage.blobs().readBlob(block)).getSanitizedView();
    }

    @Override
    public FileEntry getFile(long jobId, String path) throws IOException {
        return storage.catalog().getJobView(jobId).getFile(path);
    }

    @Override
    public InputStream openFile(FileEntry file) throws IOException {
        return storage.openFile(file);
    }

    @Override
    public @Nullable OriginalView openReleasedBlock(FileEntry file, Block block) throws IOException {
        OriginalBlock original = OriginalBlock.open(storage.blobs().readBlob(block));
        return block.getSanitizedId().isEmpty()
                        || SanitizedBlockService.holdsLaterLabels(original, file.getTable(), dictionary)
                ? null
                : original;
    }
}
