package dev.cordon.runtime.hadoop.isolation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cordon.analysis.JobCode;
import dev.cordon.jvm.ProcessState;
import dev.cordon.jvm.access.Access;
import dev.cordon.jvm.access.AccessAgent;
import dev.cordon.jvm.access.AccessObserver;
import dev.cordon.jvm.access.CallSite;
import dev.cordon.protocol.untrusted.MapperTraits;
import dev.cordon.runtime.NewClassesRequiredException;
import dev.cordon.runtime.hadoop.JobConfigurations;
import dev.cordon.runtime.hadoop.LoadedJob;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PrivilegedExceptionAction;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TimeZone;
import java.util.concurrent.Callable;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;
import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.security.UserGroupInformation;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.objectweb.asm.Opcodes;

/** Compares each task in reused classes with the same task in a new loader. The tasks are the nested classes of Tasks.java. */
class ReusableClassesTest {
    private static final Map<String, byte[]> CLASS_FILES = new HashMap<>();

    private final JobCode code = new JobCode(CLASS_FILES, List.of());
    private final LoadedJob job = createJob();

    private record Outcome(String result, ClassLoader loader) {}

    @BeforeAll
    static void compileTasks(@TempDir Path directory) throws IOException {
        AccessAgent.install();
        String[] arguments = {
            "-proc:none",
            "-Xlint:none",
            "-XDignore.symbol.file",
            "-cp",
            System.getProperty("java.class.path"),
            "-d",
            directory.toString(),
            "src/test/resources/statics/Tasks.java"
        };
        assertThat(ToolProvider.findFirst("javac").orElseThrow().run(System.out, System.err, arguments))
                .isZero();
        try (Stream<Path> files = Files.list(directory)) {
            for (Path file : files.toList()) {
                CLASS_FILES.put(file.getFileName().toString().replace(".class", ""), Files.readAllBytes(file));
            }
        }
        for (String name : List.of("Tasks$CallsMethod", "Tasks$ReadsField", "Tasks$GeneratedOnly", "Injected")) {
            System.setProperty("class." + name, Base64.getEncoder().encodeToString(CLASS_FILES.get(name)));
        }
        CLASS_FILES.keySet().removeAll(List.of("Tasks$GeneratedOnly", "Injected"));
        // The low byte of the major version. Such an interface may have no static method.
        CLASS_FILES.computeIfPresent("OldConstants", (_, classFile) -> {
            classFile[7] = Opcodes.V1_6;
            return classFile;
        });
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Fields",
                "Order",
                "Interfaces",
                "Enums",
                "Reflection",
                "HotReflection",
                "Lookups",
                "Serialization",
                "Comparators",
                "ThreadLocals",
                "DeclaredMethods",
                "JsonTrees",
                "PrettyPrinters",
                "Introspectors",
                "Soundexes",
                "LogFactories",
                "Beans",
                "Proxies",
                "HandleProxies",
                "MarkedLambdas",
                "Descriptors",
                "DefaultVersions",
                "PersistentFields",
                "Deserializes",
                "EnumMaps",
                "AvroReflection",
                "Codecs",
                "Factories",
                "Generates"
            })
    void taskCannotTellReusedClassesFromNewOnes(String taskName) throws Exception {
        ClassLoader reused = runTask(job, taskName, "first").loader();
        for (String input : List.of("second", "third")) {
            Outcome actual = runTask(job, taskName, input);

            assertThat(actual.loader()).isSameAs(reused);
            assertThat(actual.result()).contains(input).isEqualTo(runInNewClasses(taskName, input));
        }
    }

    @Test
    void initializersReadTheCurrentZoneLocaleAndUser() throws Exception {
        ClassLoader reused = runTask(job, "ReadsEnvironment", "first").loader();
        ProcessState previousState = ProcessState.capture();
        try {
            TimeZone.setDefault(TimeZone.getTimeZone("Asia/Tokyo"));
            Locale.setDefault(Locale.GERMANY);
            Outcome actual = UserGroupInformation.createRemoteUser("analyst").doAs((PrivilegedExceptionAction<Outcome>)
                    () -> runTask(createJob(), "ReadsEnvironment", "second"));

            assertThat(actual).isEqualTo(new Outcome("Januar 09 0,5 analyst after []", reused));
        } finally {
            previousState.restore();
        }
    }

    @Test
    void eachTaskHasItsOwnLocalFileSystem() throws Exception {
        String initialName = Path.of("").toAbsolutePath().getFileName().toString();
        for (String input : List.of("first", "second")) {
            assertThat(runTask(createJob(), "FileSystems", input).result())
                    .isEqualTo("[%s, %s, /%s] after []", input, initialName, input);
        }
    }

    @Test
    void eachTaskHasItsOwnFileSystemOfAnotherScheme() throws Exception {
        for (String input : List.of("first", "second")) {
            assertThat(runTask(createJob(), "MountTables", input).result()).isEqualTo("%s after []", input);
        }
    }

    @Test
    void jobsWithTheSameCodeTakeTurns() throws Exception {
        ClassLoader reused = runTask(job, "Fields", "first").loader();

        assertThat(runTask(createJob(), "Order", "second"))
                .isEqualTo(new Outcome(runInNewClasses("Order", "second"), reused));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "StartsThread",
                "DefinesClass",
                "GeneratesFieldAccess",
                "GetsHandle",
                "GetsAddress",
                "Finalizes",
                "Cleans",
                "UsesJndi",
                "Appenders",
                "FailsInitializer",
                "ReadsAnnotation",
                "KeepsEnumInGuava"
            })
    void bypassVoidsTheTaskAndGivesItsJobNewClasses(String taskName) throws Exception {
        ClassLoader abandoned = runTask(job, "Fields", "first").loader();

        assertThatThrownBy(() -> runTask(job, taskName, "second")).isInstanceOf(NewClassesRequiredException.class);

        Outcome repeated = runTask(job, taskName, "third");
        assertThat(repeated.result()).contains("third").isEqualTo(runInNewClasses(taskName, "third"));
        assertThat(runTask(job, "Fields", "fourth").loader()).isNotIn(abandoned, repeated.loader());
        assertThat(runTask(createJob(), "Fields", "fifth").loader()).isNotSameAs(abandoned);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "EnablesAssertions",
                "SetsEnumField",
                "SetsEnumFieldByHandle",
                "SetsEnumValues",
                "OverwritesConstant",
                "RegistersEditor",
                "InjectsClass",
                "GeneratesInheritedAccess"
            })
    void changeThatNoResetUndoesReachesNoLaterJob(String taskName) throws Exception {
        for (String input : List.of("first", "second")) {
            LoadedJob nextJob = createJob();
            Outcome actual;
            try {
                actual = runTask(nextJob, taskName, input);
            } catch (NewClassesRequiredException e) {
                actual = runTask(nextJob, taskName, input);
            }

            assertThat(actual.result()).isEqualTo(runInNewClasses(taskName, input));
        }
    }

    @Test
    void objectOfAnEarlierTaskNeverReadsResetFields() throws Exception {
        runTask(job, "KeepsObject", "first");

        assertThatThrownBy(() -> runTask(job, "UsesKeptObject", "second"))
                .isInstanceOf(NewClassesRequiredException.class);
    }

    @Test
    void loaderOfAFailedTaskIsNotReused() throws Exception {
        ClassLoader abandoned = runTask(job, "Fields", "first").loader();
        assertThatThrownBy(() -> runTask(job, "Fails", "second")).hasMessage("second");

        assertThat(runTask(job, "Fields", "third").loader()).isNotSameAs(abandoned);
    }

    private LoadedJob createJob() {
        return new LoadedJob(
                code,
                JobConfigurations.create(Map.of(), JobClassLoaders.getSharedLoader(code)),
                MapperTraits.getDefaultInstance());
    }

    private String runInNewClasses(String taskName, String input) throws Exception {
        return callTask(new JobClassLoader(code), taskName, input);
    }

    private static Outcome runTask(LoadedJob job, String taskName, String input) throws Exception {
        JobExecution execution =
                new JobExecution(job.configuration().getClassLoader(), OutputStream.nullOutputStream());
        execution.setAccessObserver(new AccessObserver() {
            @Override
            public void beforeAccess(Access access) {}

            @Override
            public void beforeClassDefinition(byte[] classFile) {
                execution.inspectGeneratedClass(classFile);
            }

            @Override
            public void beforeUnmanagedCode(String action, CallSite callSite) {
                execution.requireNewClasses(action);
            }
        });
        return execution.call(() -> {
            JobConf configuration = JobClassLoaders.leaseMapConfiguration(job);
            ClassLoader loader = configuration.getClassLoader();
            try {
                return new Outcome(callTask(loader, taskName, input), loader);
            } finally {
                JobClassLoaders.releaseLoader(configuration);
            }
        });
    }

    private static String callTask(ClassLoader loader, String taskName, String input) throws Exception {
        loader.loadClass("Tasks").getField("input").set(null, input);
        Object task = loader.loadClass("Tasks$" + taskName).getConstructor().newInstance();
        ClassLoader previousLoader = Thread.currentThread().getContextClassLoader();
        Thread.currentThread().setContextClassLoader(loader);
        try {
            return ((Callable<?>) task).call() + " after "
                    + loader.loadClass("Tasks").getField("EVENTS").get(null);
        } finally {
            Thread.currentThread().setContextClassLoader(previousLoader);
        }
    }
}
