package dev.cordon.cli;

import dev.cordon.protocol.pool.LinkBytes;
import dev.cordon.protocol.pool.PoolStatus;
import dev.cordon.protocol.transport.Transport;
import java.io.IOException;
import java.util.Set;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "link", description = "Controls the gateways' link to the untrusted pool.")
final class LinkCommand extends PoolModeCommand {
    private static final String ROW_FORMAT = "%-16s %-8s %20s %20s%n";

    @Command(name = "close", description = "Stops all traffic at the gateways. Jobs run in the trusted pool.")
    void closeLink(@Mixin ClusterOption option) throws IOException {
        changeMode(option, change -> change.setLinkClosed(true));
    }

    @Command(name = "open", description = "Lets traffic cross again.")
    void openLink(@Mixin ClusterOption option) throws IOException {
        Set<String> checkedIds;
        try (Transport transport = option.openTransport()) {
            checkedIds = RecoveryCheck.protectAffectedData(transport);
        }
        changeMode(option, change -> change.setLinkClosed(false).addAllCheckedIncarnationIds(checkedIds));
    }

    @Command(name = "status", description = "Prints the bytes that each gateway has carried, by purpose.")
    void printStatus(@Mixin ClusterOption option) throws IOException {
        PoolStatus status = printMode(option);
        System.out.printf(ROW_FORMAT, "GATEWAY", "PURPOSE", "BYTES TO UNTRUSTED", "BYTES TO TRUSTED");
        new TreeMap<>(status.getUsageByGatewayMap()).forEach((gatewayId, usage) -> {
            printUsage(gatewayId, "jobs", usage.getJobs());
            printUsage(gatewayId, "uploads", usage.getUploads());
            printUsage(gatewayId, "control", usage.getControl());
        });
        System.err.println("A gateway that has been down since the last leader change is not listed.");
    }

    private static void printUsage(String gatewayId, String purpose, LinkBytes bytes) {
        System.out.printf(ROW_FORMAT, gatewayId, purpose, bytes.getToUntrusted(), bytes.getToTrusted());
    }
}
