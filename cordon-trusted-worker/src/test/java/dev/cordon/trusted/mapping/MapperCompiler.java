package dev.cordon.trusted.mapping;

import static org.assertj.core.api.Assertions.assertThat;

import com.opencsv.CSVReader;
import dev.cordon.analysis.JobCode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import javax.tools.FileObject;
import javax.tools.ForwardingJavaFileManager;
import javax.tools.JavaCompiler;
import javax.tools.JavaFileManager;
import javax.tools.JavaFileObject;
import javax.tools.SimpleJavaFileObject;
import javax.tools.ToolProvider;
import org.apache.commons.csv.CSVParser;

/** Compiles the mappers of test cases in memory, for one Java release. */
final class MapperCompiler {
    private static final Map<String, byte[]> OPENCSV_CLASSES = readLibrary(CSVReader.class);

    private MapperCompiler() {}

    static JobCode compile(List<MapperCase> cases, int release) {
        return new JobCode(compileClasses(cases, release), List.of()).replaceClasses(OPENCSV_CLASSES);
    }

    static Map<String, byte[]> compileClasses(List<MapperCase> cases, int release) {
        JavaCompiler compiler = ToolProvider.getSystemJavaCompiler();
        Map<String, byte[]> classFiles = new HashMap<>();
        List<JavaFileObject> sources = cases.stream()
                .map(mapper -> SimpleJavaFileObject.forSource(
                        URI.create("memory:///" + mapper.name() + ".java"), mapper.createSource()))
                .toList();
        StringWriter messages = new StringWriter();
        try (JavaFileManager files =
                new ForwardingJavaFileManager<>(compiler.getStandardFileManager(null, null, null)) {
                    @Override
                    public JavaFileObject getJavaFileForOutput(
                            Location location, String className, JavaFileObject.Kind kind, FileObject sibling) {
                        return createOutput(className.replace('.', '/'), classFiles);
                    }
                }) {
            List<String> options = List.of("--release", String.valueOf(release), "-proc:none", "-nowarn", "-g");
            boolean succeeded = compiler.getTask(messages, files, null, options, null, sources)
                    .call();
            assertThat(succeeded).as("%s", messages).isTrue();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return classFiles;
    }

    /** Returns {@code code} as a job has it that bundles a version of Commons CSV other than the engine's. */
    static JobCode bundleCommonsCsv(JobCode code) {
        return code.replaceClasses(readLibrary(CSVParser.class));
    }

    /** The library is job code, as it is in a job that bundles it. */
    private static Map<String, byte[]> readLibrary(Class<?> member) {
        Map<String, byte[]> classFiles = new HashMap<>();
        try (JarFile jar = new JarFile(
                member.getProtectionDomain().getCodeSource().getLocation().getPath())) {
            for (JarEntry entry : Collections.list(jar.entries())) {
                if (entry.getName().matches("(com/opencsv|org/apache/commons/csv)/(?!bean/(?!util/)).*\\.class")) {
                    classFiles.put(
                            entry.getName().replace(".class", ""),
                            jar.getInputStream(entry).readAllBytes());
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return classFiles;
    }

    private static JavaFileObject createOutput(String internalName, Map<String, byte[]> classFiles) {
        return new SimpleJavaFileObject(URI.create("memory:///" + internalName), JavaFileObject.Kind.CLASS) {
            @Override
            public OutputStream openOutputStream() {
                return new ByteArrayOutputStream() {
                    @Override
                    public void close() {
                        classFiles.put(internalName, toByteArray());
                    }
                };
            }
        };
    }
}
