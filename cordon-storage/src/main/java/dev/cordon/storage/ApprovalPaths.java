package dev.cordon.storage;

import java.io.IOException;
import java.util.List;

/** The catalog's record of approved code, and of suspended declarations. */
public final class ApprovalPaths {
    /** An empty file {@code HASH/FILE_NAME} for each approval. Only a {@code ChangeDictionary} writes here. */
    public static final String APPROVALS = DictionaryPaths.ROOT + "/approved";

    private static final String CONTENTS = "/.cordon/approved/";
    private static final String SUSPENSIONS = "/.cordon/suspended/";

    private ApprovalPaths() {}

    /** An ordinary file, so a reader must compare its content with {@code hash}. */
    public static String getContentPath(String hash) {
        return CONTENTS + hash;
    }

    /** A directory that exists once a job has violated the declaration for the code with {@code codeHash}. */
    public static String getSuspensionPath(String codeHash) {
        return SUSPENSIONS + codeHash;
    }

    /** The hash in the path of a file below {@link #APPROVALS}. */
    public static String getHash(String approvalPath) {
        return approvalPath.substring(APPROVALS.length() + 1, approvalPath.lastIndexOf('/'));
    }

    public static List<String> listApprovedHashes(CatalogClient catalog) throws IOException {
        return catalog.listFilePaths(APPROVALS).stream()
                .map(ApprovalPaths::getHash)
                .toList();
    }
}
