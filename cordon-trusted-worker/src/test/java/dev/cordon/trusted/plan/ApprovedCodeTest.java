package dev.cordon.trusted.plan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.cordon.analysis.Artifacts;
import dev.cordon.ingest.label.dictionary.Dictionary;
import dev.cordon.ingest.label.dictionary.RecordingDictionary;
import dev.cordon.ingest.testing.MemoryIngest;
import dev.cordon.protocol.task.JobPlan;
import dev.cordon.protocol.untrusted.Resource;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.apache.hadoop.mapreduce.MRJobConfig;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Approved code leaves without the code check, and nothing else does. */
class ApprovedCodeTest {
    private static final String POLICY = "format: csv\ncolumns: {surname: sensitive, ward: public}\n";
    private static final String VISITS = "surname,ward\n" + "Quillfeather,ICU\nWyxoz,ER\n".repeat(30);
    private static final String LIBRARY = """
            package org.example.tools;
            public class Quillfeather {
                static final java.util.List<String> AUTHORS = java.util.List.of(%s);
                public static String label(String ward) { return ward + AUTHORS.get(0).length(); }
            }
            """;
    private static final String CALL = "count(context, org.example.tools.Quillfeather.label(fields[1]));";
    private static final String READ_RESOURCE = """
            String prefix;
            protected void setup(Context context) throws IOException {
                prefix = new BufferedReader(new InputStreamReader(getClass().getResourceAsStream("prefix.txt"))).readLine();
            }
            """;

    private static final String LOOK_UP =
            "count(context, \"\" + (getClass().getResourceAsStream(\"/\" + %s) != null));";

    private SourceJob job;

    @BeforeEach
    void createJob(@TempDir Path directory) throws Exception {
        job = new SourceJob(directory).addFile("/visits", POLICY, VISITS);
    }

    @Test
    void labeledConstantOfALibraryLeavesOnlyWithAnApproval() throws Exception {
        ByteString jar = job.addJar(compileLibrary("\"Wyxoz\""));
        job.addMapper("/visits", "", CALL);
        JobPlan unapproved = job.plan();
        assertThat(unapproved.hasUntrustedCode()).isFalse();
        assertThat(unapproved.getExplanation().getUnapprovedCodeList())
                .containsExactly("the jar of the package org.example.tools");

        JobPlan plan = job.approve(jar).plan();
        assertThat(job.mapOutside(plan, 0).counts()).isEqualTo(Map.of("ICU5", 30L, "ER5", 30L));
        assertThat(plan.getUntrustedCode().getCheckedTexts().getApprovedHashesList())
                .containsExactly(Hashing.sha256().hashBytes(jar.toByteArray()).toString());
    }

    @Test
    void classOfAFatJarMatchesByItsOwnHash() throws Exception {
        Map<String, byte[]> entries = compileLibrary("\"Wyxoz\"");
        job.approve(Artifacts.writeArtifact(new TreeMap<>(entries)));
        entries.put("cohort.txt", "Wyxoz".getBytes(UTF_8));
        job.addJar(entries);
        assertThat(job.addMapper("/visits", "", CALL).plan().hasUntrustedCode()).isTrue();
    }

    @Test
    void changedClassIsChecked() throws Exception {
        job.approve(Artifacts.writeArtifact(new TreeMap<>(compileLibrary("\"Smith\""))));
        job.addJar(compileLibrary("\"Wyxoz\""));
        JobPlan plan = job.addMapper("/visits", "", CALL).plan();
        assertThat(SourceJob.readSentText(plan)).doesNotContain("Wyxoz");
        assertThat(plan.getExplanation().getLabeledWordsList()).isNotEmpty();
    }

    @Test
    void ownCodeIsCheckedEvenIfItsJarIsApproved() throws Exception {
        job.addMapper("/visits", "", "count(context, fields[1].replace(\"Wyxoz\", \"\"));");
        job.approve(Artifacts.writeArtifact(new TreeMap<>(
                Map.of("M0.class", Objects.requireNonNull(job.readCode().findClassFile("M0"))))));
        JobPlan plan = job.plan();
        assertThat(SourceJob.readSentText(plan)).doesNotContain("Wyxoz");
        assertThat(plan.getExplanation().getLabeledWordsList()).isNotEmpty();
    }

    /** The approved jar has another build of the mapper, or another job of its team. */
    @ParameterizedTest
    @CsvSource({"M0, M0", "M0, OtherJob", "org.lanford.finance.Notes, org.lanford.quality.OtherJob"})
    void classOfAnotherJarOfTheTeamIsChecked(String mapperName, String approvedName) throws Exception {
        Map<String, byte[]> entries = compileLibrary("\"Wyxoz\"");
        job.addJar(entries);
        entries.put(approvedName.replace('.', '/') + ".class", new byte[0]);
        job.approve(Artifacts.writeArtifact(new TreeMap<>(entries)));
        String simpleName = mapperName.replaceAll(".*\\.", "");
        String source = SourceJob.createMapperSource(simpleName, "", CALL);
        JobPlan plan = job.addClasses(job.compileSource(
                        simpleName, mapperName.contains(".") ? "package org.lanford.finance;" + source : source))
                .addLibraryMapper(mapperName, "/visits")
                .plan();

        assertThat(SourceJob.readSentText(plan)).doesNotContain("Wyxoz");
        assertThat(plan.getExplanation().getLabeledWordsList()).isNotEmpty();
    }

    @Test
    void resourceLeavesOnlyWithAnApproval() throws Exception {
        job.addJar(Map.of("prefix.txt", "ward-".getBytes(UTF_8), "cohort.txt", "Wyxoz".getBytes(UTF_8)));
        job.addMapper("/visits", READ_RESOURCE, "count(context, prefix + fields[1]);");
        JobPlan unapproved = job.plan();
        assertThat(unapproved.hasBlocks()).isTrue();
        assertThat(unapproved.hasUntrustedCode()).isFalse();
        assertThat(unapproved.getExplanation().getUnapprovedCodeList())
                .containsExactly("the resource prefix.txt, with the hash "
                        + Hashing.sha256().hashString("ward-", UTF_8));

        JobPlan plan = job.approve(ByteString.copyFromUtf8("ward-")).plan();
        assertThat(job.mapOutside(plan, 0).counts()).isEqualTo(Map.of("ward-ICU", 30L, "ward-ER", 30L));
        assertThat(SourceJob.readSentText(plan)).doesNotContain("Wyxoz", "cohort");
        assertThat(plan.getUntrustedCode().getCheckedTexts().getApprovedHashesList())
                .hasSize(1);
    }

    @Test
    void sideFileThatIsAResourceKeepsTheMapperInside() throws Exception {
        job.addJar(Map.of("prefix.txt", "ward-".getBytes(UTF_8)));
        job.addMapper("/visits", READ_RESOURCE, "count(context, prefix + fields[1]);");
        job.approve(ByteString.copyFromUtf8("ward-")).addRawFile("/side", "unit-");
        assertThat(job.set(MRJobConfig.CACHE_FILES, "/side#other.txt").plan().hasUntrustedCode())
                .isTrue();

        JobPlan plan = job.set(MRJobConfig.CACHE_FILES, "/side#prefix.txt").plan();
        assertThat(plan.hasUntrustedCode()).isFalse();
        assertThat(plan.getDigestsSetup()).isTrue();
    }

    @Test
    void cacheKeyCoversTheResources() throws Exception {
        job.addJar(Map.of("prefix.txt", "a".getBytes(UTF_8)));
        String firstKey = job.addMapper("/visits", READ_RESOURCE, "count(context, prefix);")
                .plan()
                .getCacheKey();
        job.addJar(Map.of("prefix.txt", "b".getBytes(UTF_8)));
        assertThat(job.plan().getCacheKey()).isNotEmpty().isNotEqualTo(firstKey);
    }

    @Test
    void lookupThatTheFirstRowsDidNotMakeFailsTheBlock() throws Exception {
        job.addFile("/late", POLICY, VISITS + "Wyxoz,BURN\n").addJar(Map.of("BURN", new byte[0]));
        job.addMapper("/late", "", """
                try {
                    count(context, getClass().getResourceAsStream("/" + fields[1]) == null ? "absent" : "present");
                } catch (Throwable e) {
                    count(context, "failed");
                }
                """);
        JobPlan plan = job.plan();
        assertThat(SourceJob.parseSentCode(plan).getResourcesList())
                .extracting(Resource::getName)
                .containsExactly("ER", "ICU");
        assertThat(job.mapOutside(plan, 0)).isEqualTo(new SourceJob.Outcome(61, Map.of()));
    }

    @Test
    void laterLabelOutdatesTheNameOfAResourceAndTheRowsThatGaveIt() throws Exception {
        String visits = VISITS.replace("ICU", "Thornquist");
        JobPlan plan = job.addFile("/named", POLICY, visits)
                .addMapper("/named", "", LOOK_UP.formatted("fields[1]"))
                .plan();
        assertThat(SourceJob.readSentText(plan)).contains("Thornquist");

        Dictionary later = MemoryIngest.ingest(POLICY, "surname,ward\nThornquist,ER\n".getBytes(UTF_8))
                .dictionary();
        assertThat(RecordingDictionary.hasValues(plan.getUntrustedCode().getCheckedTexts(), later))
                .isTrue();
        assertThat(plan.getUntrustedCode().getTableSanitizedIdsList())
                .containsExactly(job.getFile(0, "/named").getBlocks(0).getSanitizedId());
    }

    @Test
    void labeledNameOfAResourceKeepsTheJobInside() throws Exception {
        JobPlan plan = job.addMapper("/visits", "", LOOK_UP.formatted("new StringBuilder(\"rehtaeflliuQ\").reverse()"))
                .plan();

        assertThat(plan.hasUntrustedCode()).isFalse();
        assertThat(plan.getExplanation().getLabeledWordsList()).isNotEmpty();
    }

    @Test
    void nameOfAnApprovedJarsEntryIsNotChecked() throws Exception {
        job.approve(job.addJar(Map.of("Quillfeather", new byte[1])));
        JobPlan plan = job.addMapper("/visits", "", LOOK_UP.formatted("new StringBuilder(\"rehtaeflliuQ\").reverse()"))
                .plan();

        assertThat(job.mapOutside(plan, 0).counts()).isEqualTo(Map.of("true", 60L));
    }

    @Test
    void modelInTheClusterLeavesOnlyWithAnApproval() throws Exception {
        job.addRawFile("/model", "weights").set(MRJobConfig.CACHE_FILES, "/model#model");
        job.addMapper("/visits", """
                String model;
                protected void setup(Context context) throws IOException { model = Files.readString(Path.of("model")); }
                """, "count(context, model);");
        assertThat(job.plan().hasUntrustedCode()).isFalse();

        JobPlan plan = job.approve(ByteString.copyFromUtf8("weights")).plan();
        assertThat(job.mapOutside(plan, 0).counts()).isEqualTo(Map.of("weights", 60L));
        assertThat(plan.getUntrustedCode().getCheckedTexts().getApprovedHashesList())
                .hasSize(1);
    }

    private Map<String, byte[]> compileLibrary(String authors) throws IOException {
        Map<String, byte[]> entries = new HashMap<>();
        job.compileSource("Quillfeather", LIBRARY.formatted(authors))
                .forEach((name, classFile) -> entries.put(name + ".class", classFile));
        return entries;
    }
}
