package dev.cordon.cli;

import dev.cordon.loader.Ingester;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.storage.CatalogClient;
import dev.cordon.storage.DictionaryPaths;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "upgrade",
        description =
                "Rebuilds the dictionary of an earlier release, and withdraws the blocks that show what is now withheld.")
final class UpgradeCommand implements Callable<Integer> {
    @Mixin
    ClusterOption cluster = new ClusterOption();

    @Override
    public Integer call() throws IOException {
        try (Transport transport = cluster.openTransport()) {
            // An earlier run may have been interrupted after its last change.
            if (!upgradeIfNeeded(transport)) {
                try (ProgressBar bar = new ProgressBar()) {
                    IngestOptions.reportWithdrawals(transport, true, bar);
                }
            }
        }
        System.out.println("The stored data is up to date.");
        return 0;
    }

    /** Returns whether it was needed. */
    static boolean upgradeIfNeeded(Transport transport) throws IOException {
        CatalogClient catalog = new CatalogClient(transport.getCoordinator());
        List<String> statePaths = catalog.listFilePaths(DictionaryPaths.STATE);
        // The first release wrote no segment for files that have only short labeled values.
        if (statePaths.contains(DictionaryPaths.COMPLETE)
                || (!DictionaryPaths.needsUpgrade(statePaths)
                        && catalog.listReleasedFiles().isEmpty())) {
            return false;
        }
        try (ProgressBar bar = new ProgressBar();
                Ingester ingester = new Ingester(transport, null, IngestOptions.createProgress(bar))) {
            bar.printLine("Upgrading the dictionary of an earlier release");
            ingester.upgradeDictionary();
            IngestOptions.reportWithdrawals(transport, true, bar);
        }
        return true;
    }
}
