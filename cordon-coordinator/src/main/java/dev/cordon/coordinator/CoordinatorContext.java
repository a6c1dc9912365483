package dev.cordon.coordinator;

import dev.cordon.protocol.node.NodeConfig;
import dev.cordon.protocol.transport.GuardedService;
import dev.cordon.protocol.transport.Transport;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** What the parts of a coordinator share, and where each registers itself before the coordinator starts. */
public final class CoordinatorContext implements AutoCloseable {
    private final Transport transport;
    private final ClusterCatalog catalog;
    private final List<GuardedService> services = new ArrayList<>();
    private final List<Runnable> stopActions = new ArrayList<>();

    public CoordinatorContext(Transport transport, ClusterCatalog catalog) {
        this.transport = transport;
        this.catalog = catalog;
    }

    public NodeConfig getConfig() {
        return transport.getConfig();
    }

    public Transport getTransport() {
        return transport;
    }

    public ClusterCatalog getCatalog() {
        return catalog;
    }

    public void addService(GuardedService service) {
        services.add(service);
    }

    /** Runs {@code action} when an embedded coordinator is closed. A coordinator process is killed instead. */
    public void addStopAction(Runnable action) {
        stopActions.add(action);
    }

    public void startServer() throws IOException {
        transport.startServer(services);
    }

    @Override
    public void close() {
        stopActions.reversed().forEach(Runnable::run);
        transport.close();
    }
}
