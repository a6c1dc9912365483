package dev.cordon.client.driver;

import dev.cordon.jvm.JdbcDrivers;
import dev.cordon.jvm.ProcessStateGuard;
import dev.cordon.jvm.SqlStatements;
import java.io.File;
import java.nio.file.FileSystems;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.LocalFileSystem;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.jspecify.annotations.Nullable;

/**
 * Classifies the calls of a driver's classes that {@link DriverObserver} does not see: reads of variables and of the date, SQL
 * statements, and the operations that a {@link DryRunGuard} refuses. {@link AccessRewriter} inserts the reports.
 */
public final class DriverCalls {
    private static final StackWalker WALKER = StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

    private static final String DATABASE_EFFECT = "used a database";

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
            "java/sql/(\\w*Statement\\.(execute\\w*|addBatch|getResultSet)|Connection\\.(prepare\\w+|commit|getMetaData))");
    private static final Pattern SQL_READING_METHOD =
            Pattern.compile(".*\\.(executeQuery|getResultSet|prepareCall|getMetaData)");
    /** The result of such a statement depends on rows or files that the driver has not supplied. */
    private static final Pattern SQL_READING_WORD =
            Pattern.compile("(?i)\\b(select|call|exec|execute|copy|load|using)\\b");

    private static final Pattern LIBRARY_CLASS = Pattern.compile("org\\.(h2|hsqldb|apache\\.(derby|logging))\\..*");
    private static final Pattern LOGGING_CLASS =
            Pattern.compile(".*\\.(apache\\.(log4j|logging)|qos\\.logback|slf4j)\\..*");

    private static final Pattern WRITING_NAME =
            Pattern.compile("(?i).*(write|output|print|create|delete|mkdir|append|store|touch|toLocal).*");
    private static final Pattern REMOVING_NAME =
            Pattern.compile("(?i).*\\.(\\w*delete|cleanDirectory|rename|move(?!FromLocal|ToLocal))\\w*");
    /** These discard the content of their last path, unless they are told to append. */
    private static final Pattern OVERWRITING_METHOD =
            Pattern.compile("java/(io/(File(Writer|OutputStream)|Print(Writer|Stream))|util/Formatter)\\.<init>"
                    + "|(java|com/(google|fasterxml)|org/apache)/.*\\.((write|copy|move|rename)\\w*"
                    + "|(new|open)\\w*(Writer|OutputStream)|as\\w+Sink|create|truncate)");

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
                && List.of(NAMED_FILE_METHOD, VARIABLE_METHOD, SETTING_METHOD, CALENDAR_METHOD, SQL_METHOD).stream()
                        .anyMatch(pattern -> pattern.matcher(method).matches());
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

    /** A method that is too large for reports may read any variable. */
    public static void beforeUnobservedMethod() {
        findAccesses(WALKER.getCallerClass()).ifPresent(ExternalAccesses::recordUnverifiableRead);
    }

    /** {@code method} is OWNER.NAME. {@code operands} start with the receiver, and are null for primitives other than booleans. */
    public static void beforeCall(String method, @Nullable Object[] operands) {
        Class<?> caller = WALKER.getCallerClass();
        if (DriverClassLoader.find(caller.getClassLoader()).orElse(null) instanceof DriverClassLoader loader
                && !LIBRARY_CLASS.matcher(caller.getName()).matches()) {
            checkCall(loader.getEnvironment(), method, Arrays.asList(operands));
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
            findAccesses(caller).ifPresent(accesses -> accesses.recordEffect(DATABASE_EFFECT));
        }
    }

    /** The hook of an embedded database or a logging library is no effect. */
    public static void beforeAddShutdownHook() {
        Class<?> caller = WALKER.getCallerClass();
        if (!LIBRARY_CLASS.matcher(caller.getName()).matches()) {
            findAccesses(caller).ifPresent(accesses -> accesses.recordEffect("added a shutdown hook"));
        }
    }

    /** Replaces the result of {@code System.getenv()}. */
    public static Map<String, String> observeVariables(Map<String, String> variables) {
        return findAccesses(WALKER.getCallerClass())
                .<Map<String, String>>map(ObservedVariables::new)
                .orElse(variables);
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

    private static boolean mayDiscardFile(String signature) {
        String method = signature.substring(0, signature.indexOf('('));
        if (mayUpdateFile(method)) {
            return true;
        }
        return (PATH_TYPE.matcher(signature).find() || method.startsWith("java/io/"))
                && (REMOVING_NAME.matcher(method).matches()
                        || OVERWRITING_METHOD.matcher(method).matches());
    }

    static void checkCall(DriverEnvironment environment, String method, List<@Nullable Object> operands) {
        if (!(environment.findDryRunGuard().orElse(null) instanceof DryRunGuard dryRun)) {
            return;
        }
        if (SQL_METHOD.matcher(method).matches()) {
            findText(operands).ifPresent(dryRun::checkSql);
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
        if (removes) {
            dryRun.checkRemoval(paths.getFirst());
        } else if (reads
                && (hasOption(operands, StandardOpenOption.READ) || !hasOption(operands, StandardOpenOption.WRITE))) {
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

    /** Compares names, since libraries have enums of their own. */
    private static boolean hasOption(List<@Nullable Object> operands, StandardOpenOption expected) {
        return operands.stream()
                .flatMap(operand -> operand instanceof Object[] options
                        ? Arrays.stream(options)
                        : operand instanceof Set<?> options ? options.stream() : Stream.empty())
                .anyMatch(option ->
                        option instanceof Enum<?> constant && constant.name().equals(expected.name()));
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

    /** Empty for a logging library, whose repeated lines do no harm. */
    private static Optional<ExternalAccesses> findAccesses(Class<?> caller) {
        return DriverClassLoader.find(caller.getClassLoader())
                .flatMap(loader -> loader.getEnvironment().findExternalAccesses())
                .filter(_ -> !LOGGING_CLASS.matcher(caller.getName()).matches());
    }

    private static void recordCall(ExternalAccesses accesses, String method, List<@Nullable Object> operands) {
        Optional<String> text = findText(operands);
        if (VARIABLE_METHOD.matcher(method).matches()) {
            if (method.endsWith("getenv")) {
                text.ifPresent(accesses::recordEnvironmentVariable);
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
            accesses.recordEffect(DATABASE_EFFECT);
            if (!accesses.hasUnverifiableRead()
                    && (SQL_READING_METHOD.matcher(method).matches()
                            || SQL_READING_WORD
                                    .matcher(SqlStatements.extractSyntax(text.orElse("")))
                                    .find())
                    && !JdbcDrivers.isCaller()) {
                accesses.recordUnverifiableRead();
            }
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
}
