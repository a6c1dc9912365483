package dev.cordon.runtime.opencsv;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.cordon.analysis.JobCode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.ClassRemapper;
import org.objectweb.asm.commons.SimpleRemapper;

/** Puts the stand-ins in place of a job's own opencsv. */
public final class OpenCsvStandIns {
    private static final String LIBRARY_PACKAGE = "com/opencsv/";
    private static final List<Class<?>> CLASSES = List.of(
            ICSVParser.class,
            CSVParser.class,
            CSVParserBuilder.class,
            RFC4180Parser.class,
            RFC4180ParserBuilder.class,
            CSVReader.class,
            CSVReaderBuilder.class);

    private static final Cache<JobCode, JobCode> REPLACED_CODES =
            Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

    private OpenCsvStandIns() {}

    /** Returns the same instance for the same {@code code}, and {@code code} itself if it has no opencsv. */
    public static JobCode replaceLibrary(JobCode code) {
        return code.findClassFile(LIBRARY_PACKAGE + "ICSVParser") == null
                        && code.findClassFile(LIBRARY_PACKAGE + "CSVReader") == null
                ? code
                : REPLACED_CODES.get(code, _ -> code.replaceClasses(renameClasses(code)));
    }

    private static Map<String, byte[]> renameClasses(JobCode code) {
        Map<String, String> names = CLASSES.stream()
                .collect(Collectors.toMap(Type::getInternalName, type -> LIBRARY_PACKAGE + type.getSimpleName()));
        Map<String, byte[]> classFiles = new HashMap<>();
        names.forEach((ownName, libraryName) -> {
            ClassWriter writer = new ClassWriter(0);
            Objects.requireNonNull(code.readClass(ownName))
                    .accept(new ClassRemapper(writer, new SimpleRemapper(Opcodes.ASM9, names)));
            classFiles.put(libraryName, writer.toByteArray());
        });
        return classFiles;
    }
}
