package dev.cordon.jvm.access;

import static dev.cordon.jvm.access.EntryPoint.atEntry;
import static dev.cordon.jvm.access.EntryPoint.atExit;

import dev.cordon.jvm.TaskExit;
import dev.cordon.jvm.access.EntryPoint.DirectHandler;
import java.sql.Connection;
import java.util.List;

/** The methods that create something which {@link TaskExit} ends. */
final class ExitPoints {
    private static final String HOOK_MANAGER = "org/apache/hadoop/util/ShutdownHookManager";

    private ExitPoints() {}

    static List<EntryPoint> listAll() {
        DirectHandler addHook = operands -> TaskExit.addHadoopHook((Runnable) operands[1], (int) operands[2]);
        DirectHandler addConnection = operands -> TaskExit.addConnection((Connection) operands[0]);
        return List.of(
                atEntry(HOOK_MANAGER, "addShutdownHook(Ljava/lang/Runnable;I)", addHook),
                atEntry(HOOK_MANAGER, "addShutdownHook(Ljava/lang/Runnable;IJ", addHook),
                atExit(
                        "java/sql/DriverManager",
                        "getConnection(Ljava/lang/String;Ljava/util/Properties;Ljava/lang/Class;",
                        addConnection));
    }
}
