package dev.cordon.client.driver;

import dev.cordon.jvm.JdbcDrivers;
import dev.cordon.jvm.ProcessStateGuard;
import dev.cordon.protocol.catalog.PathDepth;
import java.io.File;
import java.io.IOException;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.http.HttpRequest;
import java.nio.file.FileSystems;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.LocalFileSystem;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.jspecify.annotations.Nullable;

/** Classifies the calls by which a driver's classes reach beyond the cluster. {@link AccessRewriter} inserts the reports. */
public final class DriverCalls {
    private static final StackWalker WALKER = StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

    private static final Pattern PATH_TYPE =
            Pattern.compile("L(java/io/File|java/nio/file/Path|org/apache/hadoop/fs/Path);");
    /** These only build or print a path. */
    private static final Pattern PATH_METHOD = Pattern.compile(
            "(java/nio/file/Path|org/apache/hadoop/fs/Path)\\..*|java/io/File\\.(<init>|get(?!\\w+Space).*|to.*|equals|hashCode|compareTo)");
    /** Their first operand is a file's name, if it is a string. */
    private static final Pattern NAMED_FILE_METHOD = Pattern.compile(
            "(java/io/(File(Reader|Writer|InputStream|OutputStream)|RandomAccessFile|Print(Writer|Stream))|java/util/(zip/ZipFile|jar/JarFile)|org/apache/hadoop/mapred/JobConf)\\.<init>"
                    + "|javax/xml/parsers/\\w+\\.parse");
    /** Their Hadoop paths are local without saying so. */
    private static final Pattern LOCAL_PATH_METHOD = Pattern.compile(".*(Local\\w*|\\.addResource|JobConf\\.<init>)");

    private static final Pattern VARIABLE_METHOD = Pattern.compile(
            "java/lang/(System\\.(getenv|getProperties|[gs]etProperty|clearProperty)|Integer\\.getInteger|Long\\.getLong|Boolean\\.getBoolean)");
    private static final Pattern SETTING_METHOD =
            Pattern.compile("org/apache/hadoop/(conf/Configuration|mapred/JobConf)\\.get\\w*");
    private static final Pattern SETTING_VARIABLE = Pattern.compile("\\$\\{(?:env\\.(\\w+)|([^${} ]+))");
    private static final Pattern CALENDAR_METHOD = Pattern.compile(
            "java/sql/(Date|Timestamp)\\.<init>|java/text/\\w*DateFormat\\.format|"
                    + "java/time/\\w+\\.(ofEpoch.*|ofInstant|atZone|atOffset|truncatedTo)|java/time/(?!Instant)\\w+\\.now"
                    + "|java/util/((Date|GregorianCalendar)\\.<init>|\\w*Calendar\\.getInstance)|org/joda/time/\\w+\\.(now|<init>)");
    private static final Pattern SQL_METHOD = Pattern.compile(
            "java/sql/(\\w*Statement\\.(execute\\w*|(add|clear)Batch)|Connection\\.(prepare\\w+|commit|rollback|setSavepoint))");
    private static final Pattern LIBRARY_CLASS = Pattern.compile("org\\.(h2|hsqldb|apache\\.(derby|logging))\\..*");
    private static final Pattern LOG_APPENDER_CLASS = Pattern.compile(".*\\.(apache\\.log4j|qos\\.logback)\\..*");
    private static final Pattern COMMAND_METHOD = Pattern.compile(
            "java/lang/(ProcessBuilder\\.start\\w*|Runtime\\.exec)|org/apache/hadoop/util/Shell\\S*\\.exec\\w*"
                    + "|java/net/(http/HttpClient\\.send\\w*|HttpURLConnection\\.setRequestMethod|\\w*URLConnection\\.getOutputStream)"
                    + "|org/apache/(http|hc)/.*/methods/Http(Get|Head|Post|Put|Patch|Delete)\\.<init>");
    private static final Pattern URL_METHOD = Pattern.compile(
            "java/net/URL\\.open(Stream|Connection)|org/apache/hadoop/(conf/Configuration|mapred/JobConf)\\.addResource");

    private static final Pattern WRITING_NAME =
            Pattern.compile("(?i).*(write|output|print|create|delete|mkdir|append|store|touch|toLocal).*");
    private static final Pattern REMOVING_NAME =
            Pattern.compile("(?i).*\\.(\\w*delete|cleanDirectory|rename|move(?!FromLocal|ToLocal))\\w*");
    /** These discard the content of their last path, unless they are told to append. */
    private static final Pattern OVERWRITING_METHOD =
            Pattern.compile("java/(io/(File(Writer|OutputStream)|Print(Writer|Stream))|util/Formatter)\\.<init>"
                    + "|(java|com/(google|fasterxml)|org/apache)/.*\\.((write|copy|move|rename)\\w*"
                    + "|(new|open)\\w*(Writer|OutputStream)|as\\w+Sink|create|truncate)");

    private static final Pattern APPENDING_METHOD =
            Pattern.compile("(com/google/common/io/Files|org/apache/hadoop/fs/\\w*FileSystem)\\.append\\w*");
    /** Their boolean parameter selects appending. */
    private static final Pattern APPEND_FLAG_METHOD = Pattern.compile(
            "(java|org/apache/commons)/io/(.*File(OutputStream|Writer\\w*)\\.<init>|.*Utils\\.(write\\w*|\\w+OutputStream))");

    /** These may change a file that was opened for update. */
    private static final Pattern UPDATING_METHOD =
            Pattern.compile("java/io/RandomAccessFile\\.(setLength|write\\w*|getFD)"
                    + "|java/nio/channels/\\w+\\.(truncate|write|map|transfer\\w+|newOutputStream|newWriter)");

    private static final Pattern READING_METHOD = Pattern.compile(
            ".*((Reader|InputStream|Scanner|(RandomAccess|Zip)File)\\.<init>|\\.((read|copy|parse|load)\\w*|lines|lineIterator|open"
                    + "|(new|open)\\w*(Reader|InputStream|Channel)|as\\w+Source|toByteArray|toString))");
    private static final Pattern OPENING_METHOD =
            Pattern.compile("java/.*(RandomAccessFile\\.<init>|FileChannel\\.open|\\.newByteChannel)");
    private static final Pattern COPYING_NAME = Pattern.compile("(?i).*\\.(copy|move|rename).*");
    private static final Pattern LISTING_NAME = Pattern.compile("(?i).*(\\.list|DirectoryStream).*");
    private static final Pattern WALKING_NAME =
            Pattern.compile("(?i).*\\.(walk|find|copy|move|glob|iterate|listFiles).*");

    private DriverCalls() {}

    static boolean isObserved(String owner, String name, String descriptor) {
        String method = owner + "." + name;
        if (owner.equals("java/io/File")
                || PATH_TYPE
                        .matcher(descriptor.substring(0, descriptor.indexOf(')')))
                        .find()) {
            return !PATH_METHOD.matcher(method).matches();
        }
        return (owner.startsWith("java") || owner.startsWith("org/"))
                && List.of(
                                NAMED_FILE_METHOD,
                                VARIABLE_METHOD,
                                SETTING_METHOD,
                                CALENDAR_METHOD,
                                SQL_METHOD,
                                COMMAND_METHOD,
                                URL_METHOD)
                        .stream()
                        .anyMatch(pattern -> pattern.matcher(method).matches());
    }

    static boolean hasObservedResult(String owner, String name) {
        return owner.startsWith("java/sql/")
                && name.matches("setSavepoint|prepare(Statement|Call)|execute((Large)?(Update|Batch)|Query)?");
    }

    static boolean isObservedReference(String owner, String name) {
        String method = owner + "." + name;
        return owner.equals("java/nio/file/Files")
                || NAMED_FILE_METHOD.matcher(method).matches()
                || VARIABLE_METHOD.matcher(method).matches();
    }

    /** A method reference's operands are not seen. */
    public static void beforeReference() {
        findAccesses(WALKER.getCallerClass()).ifPresent(ExternalAccesses::recordUnverifiableRead);
    }

    /** A method that is too large for reports may do whatever a subprocess can. */
    public static void beforeUnobservedMethod() {
        findAccesses(WALKER.getCallerClass()).ifPresent(ExternalAccesses::recordCommand);
    }

    /** {@code method} is OWNER.NAME. {@code operands} start with the receiver, and are null for primitives other than booleans. */
    public static void beforeCall(String method, @Nullable Object[] operands) throws IOException, SQLException {
        Class<?> caller = WALKER.getCallerClass();
        if (DriverClassLoader.find(caller.getClassLoader()).orElse(null) instanceof DriverClassLoader loader
                && !LIBRARY_CLASS.matcher(caller.getName()).matches()) {
            checkCall(loader.getEnvironment(), method, Arrays.asList(operands));
            if (loader.getEnvironment().findLocalFileListener().orElse(null) instanceof LocalFileListener listener
                    && isAppend(method, Arrays.asList(operands))
                    && !LOG_APPENDER_CLASS.matcher(caller.getName()).matches()) {
                for (String path : listLocalPaths(method, Arrays.asList(operands))) {
                    listener.beforeLocalAppend(path);
                }
            }
        }
        if (findAccesses(caller).orElse(null) instanceof ExternalAccesses accesses) {
            recordCall(accesses, method, Arrays.asList(operands));
        }
    }

    static boolean mayUpdateFile(String method) {
        return method.startsWith("java/") && UPDATING_METHOD.matcher(method).matches();
    }

    /** Precedes a call that {@link #mayUpdateFile}. */
    public static void beforeUpdate() {
        Class<?> caller = WALKER.getCallerClass();
        findDryRunGuard(caller)
                .filter(_ -> !LIBRARY_CLASS.matcher(caller.getName()).matches())
                .ifPresent(DryRunGuard::checkUpdate);
    }

    static boolean changesRows(String owner, String name) {
        return ProcessStateGuard.isVendorWrite(owner, name)
                || (owner.matches("javax?/sql/.*Set") && name.matches("(insert|update|delete)Row"));
    }

    /** Precedes a call that {@link #changesRows}. */
    public static void beforeRowChange(String methodName) {
        if (!JdbcDrivers.isCaller()) {
            Class<?> caller = WALKER.getCallerClass();
            findDryRunGuard(caller).ifPresent(guard -> guard.checkRowChange(methodName));
            findAccesses(caller).ifPresent(ExternalAccesses::recordRowChange);
        }
    }

    public static void afterConnect(@Nullable Connection connection) {
        if (connection != null) {
            DriverClassLoader.find(WALKER.getCallerClass().getClassLoader())
                    .ifPresent(loader -> loader.getConnections().addConnection(connection));
        }
    }

    /** The hook of an embedded database or a logging library needs no open connection. */
    public static void beforeAddShutdownHook() {
        Class<?> caller = WALKER.getCallerClass();
        if (!LIBRARY_CLASS.matcher(caller.getName()).matches()) {
            DriverClassLoader.find(caller.getClassLoader())
                    .ifPresent(loader -> loader.getConnections().recordShutdownHook());
        }
    }

    /** Replaces the argument of {@code FileUtil.copy}. */
    public static boolean filterDeleteSource(boolean deleteSource) {
        return deleteSource && findDryRunGuard(WALKER.getCallerClass()).isEmpty();
    }

    private static Optional<DryRunGuard> findDryRunGuard(Class<?> caller) {
        return DriverClassLoader.find(caller.getClassLoader())
                .flatMap(loader -> loader.getEnvironment().findDryRunGuard());
    }

    /** Whether a reference to {@code signature}, which is OWNER.NAME with the descriptor appended, must show its operands. */
    static boolean requiresBridge(String signature) {
        int ownerEnd = signature.indexOf('.');
        return mayDiscardFile(signature)
                || isObservedReference(
                        signature.substring(0, ownerEnd), signature.substring(ownerEnd + 1, signature.indexOf('(')));
    }

    static boolean mayDiscardFile(String signature) {
        String method = signature.substring(0, signature.indexOf('('));
        if (mayUpdateFile(method)) {
            return true;
        }
        return (PATH_TYPE.matcher(signature).find() || method.startsWith("java/io/"))
                && (REMOVING_NAME.matcher(method).matches()
                        || OVERWRITING_METHOD.matcher(method).matches());
    }

    static void checkCall(DriverEnvironment environment, String method, List<@Nullable Object> operands)
            throws IOException {
        Optional<DryRunGuard> guard = environment.findDryRunGuard();
        if (SQL_METHOD.matcher(method).matches()) {
            guard.ifPresent(dryRun -> findSql(method, operands).ifPresent(dryRun::checkSql));
            return;
        }
        List<String> paths = listLocalPaths(method, operands);
        if (paths.isEmpty()) {
            return;
        }
        boolean removes =
                REMOVING_NAME.matcher(method).matches() || hasOption(operands, StandardOpenOption.DELETE_ON_CLOSE);
        boolean overwrites = overwritesLastPath(method, operands, paths.size());
        boolean reads = READING_METHOD.matcher(method).matches()
                && !(overwrites && paths.size() == 1 && method.contains(".copy"));
        if (guard.orElse(null) instanceof DryRunGuard dryRun) {
            if (removes) {
                dryRun.checkRemoval(paths.getFirst());
            } else if (reads
                    && (hasOption(operands, StandardOpenOption.READ)
                            || !hasOption(operands, StandardOpenOption.WRITE))) {
                dryRun.recordRead(paths.getFirst());
            }
            if (overwrites
                    && OPENING_METHOD.matcher(method).matches()
                    && !hasOption(operands, StandardOpenOption.TRUNCATE_EXISTING)) {
                dryRun.recordOpenForUpdate(paths.getLast());
            } else if (overwrites) {
                dryRun.checkOverwrite(resolveTarget(method, operands, paths.getLast()));
            } else if (WRITING_NAME.matcher(method).matches()) {
                paths.forEach(dryRun::recordWrite);
            }
        } else if (environment.findLocalFileListener().orElse(null) instanceof LocalFileListener listener) {
            if (removes) {
                listener.beforeLocalChange(paths.getFirst());
                listener.beforeLocalRemoval(paths.getFirst());
            } else if (reads) {
                listener.beforeLocalRead(paths.getFirst(), false);
            }
            if (overwrites) {
                listener.beforeLocalOverwrite(resolveTarget(method, operands, paths.getLast()));
            }
            reportUpload(listener, method, operands);
        }
    }

    /** A copy or move of a single source into the directory {@code lastPath} replaces only the entry with the source's name. */
    private static String resolveTarget(String method, List<@Nullable Object> operands, String lastPath) {
        boolean isHadoopCopy = method.startsWith("org/apache/hadoop/fs/")
                && method.matches(".*(ToLocalFile|/FileUtil\\.copy)")
                && new File(lastPath).isDirectory();
        boolean isCommonsCopy = method.matches("org/apache/commons/io/FileUtils\\.\\w+ToDirectory");
        List<String> names = new ArrayList<>();
        for (Object operand : operands) {
            if (isHadoopCopy && operand instanceof org.apache.hadoop.fs.Path path) {
                names.add(path.getName());
            } else if (isCommonsCopy && operand instanceof File file) {
                names.add(file.getName());
            }
        }
        return names.size() == 2 ? new File(lastPath, names.getFirst()).getPath() : lastPath;
    }

    private static void reportUpload(LocalFileListener listener, String method, List<@Nullable Object> operands)
            throws IOException {
        if (method.endsWith("FromLocalFile") || (method.endsWith("/FileUtil.copy") && hasLocalSource(operands))) {
            boolean deletesSource = method.contains(".move")
                    || operands.stream()
                            .filter(Boolean.class::isInstance)
                            .limit(1)
                            .anyMatch(Boolean.TRUE::equals);
            for (String path : listUploadedPaths(operands)) {
                listener.beforeLocalRead(path, true);
                if (deletesSource) {
                    listener.beforeLocalRemoval(path);
                }
            }
        }
    }

    private static boolean overwritesLastPath(String method, List<@Nullable Object> operands, int localPathCount) {
        if (!OVERWRITING_METHOD.matcher(method).matches() && operands.stream().noneMatch(DriverCalls::isWriteMode)) {
            return false;
        }
        if (COPYING_NAME.matcher(method).matches()) {
            return !method.contains("FromLocal") && localPathCount > (hasLocalSource(operands) ? 1 : 0);
        }
        // Hadoop's boolean parameters select overwriting, and the others appending.
        return !hasOption(operands, StandardOpenOption.APPEND)
                && (method.startsWith("org/apache/hadoop/") || !operands.contains(true));
    }

    private static boolean isAppend(String method, List<@Nullable Object> operands) {
        return APPENDING_METHOD.matcher(method).matches()
                || hasOption(operands, StandardOpenOption.APPEND)
                || (APPEND_FLAG_METHOD.matcher(method).matches() && operands.contains(true));
    }

    /** Compares names, since libraries have enums of their own. */
    private static boolean hasOption(List<@Nullable Object> operands, StandardOpenOption expected) {
        return operands.stream()
                .flatMap(operand -> operand instanceof Object[] options
                        ? Arrays.stream(options)
                        : operand instanceof Set<?> options ? options.stream() : Stream.empty())
                .anyMatch(option ->
                        option instanceof Enum<?> constant && constant.name().equals(expected.name()));
    }

    private static List<String> listUploadedPaths(List<@Nullable Object> operands) {
        return IntStream.range(0, operands.size())
                .mapToObj(index -> listLocalPaths("copyFromLocalFile", operands.subList(index, index + 1)))
                .filter(paths -> !paths.isEmpty())
                .findFirst()
                .orElse(List.of());
    }

    private static boolean hasLocalSource(List<@Nullable Object> operands) {
        Object source = operands.getFirst();
        return source instanceof File || source instanceof Path || isLocalFileSystem(source);
    }

    private static boolean isLocalFileSystem(@Nullable Object operand) {
        return operand instanceof LocalFileSystem || operand instanceof RawLocalFileSystem;
    }

    private static Optional<String> findText(List<@Nullable Object> operands) {
        return operands.stream()
                .filter(String.class::isInstance)
                .map(String.class::cast)
                .findFirst();
    }

    private static Optional<String> findSql(String method, List<@Nullable Object> operands) {
        return method.endsWith(".setSavepoint") ? Optional.empty() : findText(operands);
    }

    /** Enabling autocommit commits the open transaction. */
    public static void beforeSetAutoCommit(Connection connection, boolean isEnabled) throws SQLException {
        if (findAccesses(WALKER.getCallerClass()).orElse(null) instanceof ExternalAccesses accesses
                && accesses.findTracker().isPresent()
                && isEnabled
                && !connection.getAutoCommit()) {
            accesses.getReloadGuard().recordTransactionEnd(connection, true);
        }
    }

    /** See {@link StatementTracker#recordResult}. */
    public static void afterSqlCall(@Nullable Object result, Object receiver, @Nullable String text)
            throws SQLException {
        Optional<StatementTracker> tracker =
                findAccesses(WALKER.getCallerClass()).flatMap(ExternalAccesses::findTracker);
        if (result != null && tracker.isPresent()) {
            tracker.get().recordResult(result, receiver, text);
        }
    }

    private static Optional<ExternalAccesses> findAccesses(Class<?> caller) {
        return DriverClassLoader.find(caller.getClassLoader())
                .flatMap(loader -> loader.getEnvironment().findExternalAccesses());
    }

    private static void recordCall(ExternalAccesses accesses, String method, List<@Nullable Object> operands)
            throws SQLException {
        Optional<String> text = findText(operands);
        if (VARIABLE_METHOD.matcher(method).matches()) {
            if (method.endsWith("getenv")) {
                accesses.recordEnvironmentVariable(text.orElse(""));
            } else if (method.endsWith("getProperties")) {
                accesses.recordProperty("", false);
            } else {
                text.filter(name -> !name.isEmpty())
                        .ifPresent(name -> accesses.recordProperty(name, !method.contains(".get")));
            }
        } else if (SETTING_METHOD.matcher(method).matches()) {
            if (!operands.isEmpty() && operands.getFirst() instanceof Configuration settings) {
                text.ifPresent(name -> recordVariables(accesses, settings, name, new HashSet<>()));
            }
        } else if (CALENDAR_METHOD.matcher(method).matches()) {
            if (!JdbcDrivers.isCaller()) {
                accesses.recordDate();
            }
        } else if (SQL_METHOD.matcher(method).matches()) {
            findSql(method, operands).ifPresent(accesses::recordSql);
            if (operands.getFirst() instanceof Connection connection
                    && operands.getLast() instanceof Savepoint savepoint) {
                accesses.getReloadGuard().recordPartialRollback(connection, savepoint);
            } else if (accesses.findTracker().orElse(null) instanceof StatementTracker tracker) {
                tracker.recordCall(method.substring(method.indexOf('.') + 1), operands.getFirst(), text.orElse(null));
            }
        } else if (COMMAND_METHOD.matcher(method).matches()) {
            if (method.matches(".*/Http(Get|Head)\\..*") || operands.stream().anyMatch(DriverCalls::isHttpQuery)) {
                accesses.recordUnverifiableRead();
            } else {
                accesses.recordCommand();
            }
        } else if (URL_METHOD.matcher(method).matches()
                && operands.stream().filter(URL.class::isInstance).findFirst().orElse(null) instanceof URL url) {
            if (url.getProtocol().equals("file")) {
                accesses.recordFileRead(decodePath(url), PathDepth.PATH_DEPTH_STATUS);
            } else if (!url.getProtocol().equals("jar")) {
                accesses.recordUnverifiableRead();
            }
        } else {
            List<String> paths = listLocalPaths(method, operands);
            recordFiles(accesses, method, paths);
            if (operands.stream().anyMatch(DriverCalls::isWriteMode)) {
                paths.forEach(accesses::recordFileWrite);
            }
        }
    }

    /** The JDK also opens a {@code url} that is not a valid URI, such as one with a space. */
    private static String decodePath(URL url) {
        try {
            return Objects.requireNonNullElse(url.toURI().getPath(), url.getPath());
        } catch (URISyntaxException e) {
            return url.getPath();
        }
    }

    /** Records the variables in the settings {@code names}, which Hadoop's own classes expand for a submission. */
    public static void recordVariables(ExternalAccesses accesses, Configuration settings, Set<String> names) {
        Set<String> visitedNames = new HashSet<>();
        names.forEach(name -> recordVariables(accesses, settings, name, visitedNames));
    }

    /** Hadoop expands these from the environment, or from a system property or else another setting. */
    private static void recordVariables(
            ExternalAccesses accesses, Configuration settings, String name, Set<String> visitedNames) {
        if (visitedNames.add(name) && settings.getRaw(name) instanceof String value) {
            for (Matcher variable = SETTING_VARIABLE.matcher(value); variable.find(); ) {
                if (variable.group(1) != null) {
                    accesses.recordEnvironmentVariable(variable.group(1));
                } else {
                    accesses.recordProperty(variable.group(2), false);
                    recordVariables(accesses, settings, variable.group(2), visitedNames);
                }
            }
        }
    }

    private static boolean isHttpQuery(@Nullable Object operand) {
        return (operand instanceof HttpRequest request ? request.method() : operand) instanceof String method
                && method.matches("GET|HEAD");
    }

    private static boolean isWriteMode(@Nullable Object operand) {
        return switch (operand) {
            case String mode -> mode.matches("rw[sd]?");
            case Set<?> options -> options.stream().anyMatch(option -> option == StandardOpenOption.WRITE);
            case OpenOption[] options -> List.of(options).contains(StandardOpenOption.WRITE);
            case null, default -> false;
        };
    }

    private static List<String> listLocalPaths(String method, List<@Nullable Object> operands) {
        if (NAMED_FILE_METHOD.matcher(method).matches()
                && operands.stream()
                                .skip(method.endsWith("<init>") ? 0 : 1)
                                .limit(1)
                                .filter(String.class::isInstance)
                                .findFirst()
                                .orElse(null)
                        instanceof String name) {
            return List.of(name);
        }
        boolean isLocalCall = LOCAL_PATH_METHOD.matcher(method).matches()
                || operands.stream().anyMatch(DriverCalls::isLocalFileSystem);
        List<String> paths = new ArrayList<>();
        for (Object operand : operands) {
            for (Object element : operand instanceof Object[] array ? array : new Object[] {operand}) {
                switch (element) {
                    case File file -> paths.add(file.getPath());
                    case Path path
                    when path.getFileSystem().equals(FileSystems.getDefault()) -> paths.add(path.toString());
                    case org.apache.hadoop.fs.Path path
                    when path.toUri().getScheme() == null
                            ? isLocalCall
                            : path.toUri().getScheme().equals("file") ->
                        paths.add(path.toUri().getPath());
                    case null, default -> {}
                }
            }
        }
        return paths;
    }

    private static void recordFiles(ExternalAccesses accesses, String method, List<String> paths) {
        String name = method.endsWith("<init>")
                ? method.substring(method.lastIndexOf('/') + 1)
                : method.substring(method.indexOf('.'));
        boolean copies = COPYING_NAME.matcher(name).matches() && !name.contains("ToLocal");
        PathDepth depth = WALKING_NAME.matcher(name).matches() && !method.startsWith("java/io/File.")
                ? PathDepth.PATH_DEPTH_TREE
                : LISTING_NAME.matcher(name).matches() ? PathDepth.PATH_DEPTH_LISTING : PathDepth.PATH_DEPTH_STATUS;
        for (int index = 0; index < paths.size(); index++) {
            boolean isTarget = copies && index == paths.size() - 1 && index > 0 && !name.contains("FromLocal");
            boolean writes = isTarget || WRITING_NAME.matcher(name).matches();
            if (!writes) {
                accesses.recordInspection(paths.get(index), depth);
            }
            if (writes || (copies && !name.startsWith(".copy"))) {
                accesses.recordFileWrite(paths.get(index));
            }
        }
    }
}
