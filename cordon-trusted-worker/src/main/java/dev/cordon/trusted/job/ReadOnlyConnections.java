package dev.cordon.trusted.job;

import dev.cordon.jvm.access.Access;
import java.util.regex.Pattern;

/** Recognizes the connections and requests that change nothing, so that their task may run again. Any other may write. */
final class ReadOnlyConnections {
    static final Pattern DRIVER_MANAGER = Pattern.compile("java\\.sql\\.DriverManager\\.getConnection");

    private static final Pattern HTTP_CLIENT = Pattern.compile(
            "sun\\.net\\.www\\.protocol\\.http\\.HttpURLConnection\\..*|jdk\\.internal\\.net\\.http\\..*");

    /** It starts with a GET, and then sends what it likes. */
    private static final Pattern WEB_SOCKET = Pattern.compile("jdk\\.internal\\.net\\.http\\.websocket\\..*");

    private static final Pattern HDFS_READ = Pattern.compile("org\\.apache\\.hadoop\\.hdfs\\.(DFSInputStream\\..*"
            + "|protocolPB\\.ClientNamenodeProtocolTranslatorPB\\."
            + "get(FileInfo|FileLinkInfo|LocatedFileInfo|BlockLocations|Listing|ContentSummary|ServerDefaults))");

    private ReadOnlyConnections() {}

    static boolean isReadOnly(Access connection) {
        // The request or the JDBC URL for which the socket is opened was reported before.
        boolean servesReportedCall =
                connection.callers().getFirst().getClassName().equals("sun.nio.ch.Net")
                        && (connection.hasLibraryCaller(HTTP_CLIENT) || connection.hasCaller(DRIVER_MANAGER));
        return (connection.isQuery() && !connection.hasLibraryCaller(WEB_SOCKET))
                || servesReportedCall
                || connection.hasLibraryCaller(HDFS_READ);
    }
}
