package dev.cordon.cli;

import com.google.common.collect.EvictingQueue;
import com.sun.net.httpserver.BasicAuthenticator;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.Executors;

/** Serves the pages and the metrics on the loopback interface, behind a password. */
final class WebServer implements AutoCloseable {
    private static final int MAX_SAMPLE_COUNT = 1800;
    private static final String JOB_PREFIX = "/jobs/";

    private final HttpServer server;
    private final long linkBitsPerSecond;
    private final Queue<WebPages.LoadSample> history = EvictingQueue.create(MAX_SAMPLE_COUNT);
    private ClusterSnapshot snapshot;

    WebServer(int port, String password, long linkBitsPerSecond, ClusterSnapshot first) throws IOException {
        this.linkBitsPerSecond = linkBitsPerSecond;
        snapshot = first;
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.createContext("/", this::handleRequest).setAuthenticator(new BasicAuthenticator("Cordon") {
            @Override
            public boolean checkCredentials(String user, String given) {
                return MessageDigest.isEqual(
                        given.getBytes(StandardCharsets.UTF_8), password.getBytes(StandardCharsets.UTF_8));
            }
        });
        server.start();
    }

    int getPort() {
        return server.getAddress().getPort();
    }

    synchronized void update(ClusterSnapshot next) {
        history.add(WebPages.LoadSample.between(snapshot, next));
        snapshot = next;
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private synchronized WebPages getPages() {
        return new WebPages(snapshot, List.copyOf(history), linkBitsPerSecond);
    }

    private void handleRequest(HttpExchange exchange) throws IOException {
        try (exchange) {
            String path = exchange.getRequestURI().getPath();
            WebPages pages = getPages();
            Optional<String> body = switch (path) {
                case "/" -> Optional.of(pages.renderOverview());
                case "/metrics" -> Optional.of(PrometheusMetrics.format(pages.snapshot()));
                default ->
                    path.startsWith(JOB_PREFIX)
                            ? pages.renderJob(path.substring(JOB_PREFIX.length()))
                            : Optional.empty();
            };
            byte[] bytes = body.orElse("No such page.").getBytes(StandardCharsets.UTF_8);
            exchange.getResponseHeaders()
                    .set(
                            "Content-Type",
                            path.equals("/metrics") ? "text/plain; version=0.0.4" : "text/html; charset=utf-8");
            exchange.getResponseHeaders()
                    .set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'");
            exchange.sendResponseHeaders(
                    body.isPresent() ? HttpURLConnection.HTTP_OK : HttpURLConnection.HTTP_NOT_FOUND, bytes.length);
            exchange.getResponseBody().write(bytes);
        }
    }
}
