package dev.cordon.runtime.map;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.cordon.analysis.JobCode;
import dev.cordon.bytecode.ClassHierarchy;
import dev.cordon.bytecode.JobMethod;
import dev.cordon.bytecode.MemberUse;
import dev.cordon.jvm.HadoopClassPath;
import dev.cordon.runtime.gson.Gson;
import dev.cordon.runtime.gson.GsonBuilder;
import dev.cordon.runtime.gson.JsonElement;
import dev.cordon.runtime.gson.JsonNull;
import dev.cordon.runtime.gson.JsonObject;
import dev.cordon.runtime.gson.JsonParser;
import dev.cordon.runtime.gson.JsonPrimitive;
import dev.cordon.runtime.opencsv.CSVParser;
import dev.cordon.runtime.opencsv.CSVParserBuilder;
import dev.cordon.runtime.opencsv.CSVReader;
import dev.cordon.runtime.opencsv.CSVReaderBuilder;
import dev.cordon.runtime.opencsv.ICSVParser;
import dev.cordon.runtime.opencsv.RFC4180Parser;
import dev.cordon.runtime.opencsv.RFC4180ParserBuilder;
import dev.cordon.runtime.symbolic.SymbolicCsvParser;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.objectweb.asm.Type;

/** Puts stand-ins in place of the parser libraries that a job uses, which therefore are neither analyzed nor sent. */
public final class LibraryStandIns {
    private static final String COMMONS_CSV = HadoopClassPath.COMMONS_CSV;
    private static final String GSON = "com/google/gson/";
    private static final Map<String, List<Class<?>>> STAND_INS_BY_PACKAGE = Map.of(
            "com/opencsv/",
            List.of(
                    ICSVParser.class,
                    CSVParser.class,
                    CSVParserBuilder.class,
                    RFC4180Parser.class,
                    RFC4180ParserBuilder.class,
                    CSVReader.class,
                    CSVReaderBuilder.class),
            GSON,
            List.of(
                    Gson.class,
                    GsonBuilder.class,
                    JsonParser.class,
                    JsonElement.class,
                    JsonObject.class,
                    JsonPrimitive.class,
                    JsonNull.class));
    private static final Cache<JobCode, JobCode> REPLACED_CODES =
            Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

    private LibraryStandIns() {}

    /** Returns the same instance for the same {@code code}, and {@code code} itself if it has no such library. */
    public static JobCode replaceLibraries(JobCode code) {
        Map<String, String> names = new HashMap<>();
        STAND_INS_BY_PACKAGE.forEach((prefix, standIns) -> {
            if (!code.isUntestedLibrary(prefix)
                    && standIns.stream().anyMatch(type -> code.containsString(prefix + type.getSimpleName()))) {
                standIns.forEach(type -> names.put(Type.getInternalName(type), prefix + type.getSimpleName()));
            }
        });
        if (names.isEmpty()
                && code.findClassFile(COMMONS_CSV + "CSVParser") == null
                && !code.containsString("readValue")
                && !code.containsString(JsonCalls.BYTE_READ)) {
            return code;
        }
        return REPLACED_CODES.get(code, _ -> removeCommonsCsv(code.replaceClasses(createClasses(code, names))));
    }

    /** The cache would keep the class files of a collected key until its next maintenance. */
    public static void releaseCode(JobCode code) {
        REPLACED_CODES.invalidate(code);
    }

    /**
     * The engine's Commons CSV stands in for a tested version that the job bundles. They read a well-formed row alike, and
     * no other text is parsed in a row of a sanitized block. They do not print alike.
     */
    static JobCode removeCommonsCsv(JobCode code) {
        ClassHierarchy hierarchy = code.getHierarchy();
        if (!hierarchy.isJobClass(COMMONS_CSV + "CSVFormat") || code.isUntestedLibrary(COMMONS_CSV)) {
            return code;
        }
        boolean printsWithFormat = hierarchy.listClassesWith(COMMONS_CSV + "CSVFormat").stream()
                .filter(node -> !node.name.startsWith(COMMONS_CSV))
                .flatMap(node -> node.methods.stream()
                        .flatMap(method -> MemberUse.listUses(new JobMethod(node.name, method)).stream()))
                .anyMatch(use -> use.owner().equals(COMMONS_CSV + "CSVFormat")
                        && use.name().matches("format|print.*"));
        return printsWithFormat ? code : code.removeClasses(name -> name.matches(COMMONS_CSV + "(?!CSVPrinter$).*"));
    }

    /** Returns {@code code} with its own copies of the classes that link against its Commons CSV. */
    static JobCode addCommonsCsvModels(JobCode code) {
        Map<String, byte[]> classFiles = new HashMap<>();
        for (Class<?> model : SymbolicCsvParser.CLASSES) {
            for (Class<?> member : model.getNestMembers()) {
                classFiles.put(
                        Type.getInternalName(member),
                        Objects.requireNonNull(HadoopClassPath.readClassFile(Type.getInternalName(member))));
            }
        }
        return code.replaceClasses(classFiles);
    }

    /** Whether a stand-in may take the place of the class. Other classes keep the indexes of their instructions. */
    public static boolean isReplaced(String className) {
        return STAND_INS_BY_PACKAGE.entrySet().stream()
                .anyMatch(library -> library.getValue().stream()
                        .anyMatch(type -> className.equals(library.getKey() + type.getSimpleName())));
    }

    private static Map<String, byte[]> createClasses(JobCode code, Map<String, String> names) {
        Map<String, byte[]> classFiles = new HashMap<>(JsonCalls.replaceCalls(code));
        names.forEach((ownName, libraryName) -> classFiles.put(libraryName, code.writeRenamedClass(ownName, names)));
        return classFiles;
    }
}
