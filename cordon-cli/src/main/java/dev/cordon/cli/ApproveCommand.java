package dev.cordon.cli;

import com.google.common.hash.Hashing;
import com.google.common.hash.HashingOutputStream;
import dev.cordon.protocol.catalog.ChangeDictionary;
import dev.cordon.protocol.catalog.ExistingFileRule;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.storage.ApprovalPaths;
import dev.cordon.storage.BlobOutputStream;
import dev.cordon.storage.CatalogClient;
import dev.cordon.storage.StorageClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "approve",
        description =
                "Declares that jars, resources or models hold no labeled value, so that they may leave unchecked.")
@SuppressWarnings("NullAway.Init")
final class ApproveCommand implements Callable<Integer> {
    @Spec
    CommandSpec command;

    @Mixin
    ClusterOption cluster = new ClusterOption();

    @Option(names = "--list", description = "Prints the hash, time, user and file name of each approval.")
    boolean list;

    @Option(names = "--revoke", description = "Ends the approvals with these hashes, also for running jobs.")
    boolean revoke;

    @Parameters(paramLabel = "FILE|HASH")
    List<String> arguments = List.of();

    @Override
    public Integer call() throws IOException {
        if (list ? revoke || !arguments.isEmpty() : arguments.isEmpty()) {
            throw new ParameterException(command.commandLine(), "Give FILE..., --revoke HASH... or --list");
        }
        try (Transport transport = cluster.openTransport()) {
            StorageClient storage = StorageClient.create(transport);
            if (list) {
                listApprovals(storage.catalog());
            } else if (revoke) {
                revokeApprovals(storage.catalog());
            } else {
                approveFiles(storage);
            }
        }
        return 0;
    }

    private static void listApprovals(CatalogClient catalog) throws IOException {
        for (FileEntry approval :
                catalog.findFiles(catalog.listFilePaths(ApprovalPaths.APPROVALS), false).values().stream()
                        .sorted(Comparator.comparing(FileEntry::getModifiedMillis)
                                .thenComparing(FileEntry::getPath))
                        .toList()) {
            String path = approval.getPath();
            System.out.printf(
                    "%s  %s  %s  %s%n",
                    ApprovalPaths.getHash(path),
                    Instant.ofEpochMilli(approval.getModifiedMillis()),
                    approval.getOwner(),
                    path.substring(path.lastIndexOf('/') + 1));
        }
    }

    private void approveFiles(StorageClient storage) throws IOException {
        for (String argument : arguments) {
            if (!Files.isRegularFile(Path.of(argument))) {
                throw new IOException(argument + " is not a file");
            }
        }
        ChangeDictionary.Builder change = ChangeDictionary.newBuilder();
        for (String argument : arguments) {
            Path file = Path.of(argument);
            try (BlobOutputStream blobs = storage.createBlobStream()) {
                HashingOutputStream output = new HashingOutputStream(Hashing.sha256(), blobs);
                Files.copy(file, output);
                String hash = output.hash().toString();
                storage.catalog()
                        .publishFiles(
                                List.of(blobs.finishFile(ApprovalPaths.getContentPath(hash))),
                                ExistingFileRule.EXISTING_FILE_RULE_REPLACE_DIFFERENT);
                change.addApprovedCodeBuilder().setHash(hash).setFileName(String.valueOf(file.getFileName()));
            }
        }
        storage.catalog().changeDictionary(change);
        change.getApprovedCodeList().forEach(code -> System.out.println(code.getHash() + "  " + code.getFileName()));
    }

    private void revokeApprovals(CatalogClient catalog) throws IOException {
        List<String> hashes = arguments.stream()
                .map(hash -> hash.toLowerCase(Locale.ROOT))
                .distinct()
                .toList();
        List<String> approved = ApprovalPaths.listApprovedHashes(catalog);
        for (String hash : hashes) {
            if (!approved.contains(hash)) {
                throw new IOException(
                        "'" + hash + "' is not an approved hash; 'cordon code approve --list' prints them");
            }
        }
        catalog.changeDictionary(ChangeDictionary.newBuilder().addAllRevokedCodeHashes(hashes));
        for (String hash : hashes) {
            if (catalog.findStatus(ApprovalPaths.getContentPath(hash)).isPresent()) {
                catalog.deletePath(ApprovalPaths.getContentPath(hash), false);
            }
        }
    }
}
