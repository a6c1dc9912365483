package dev.cordon.trusted.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.protocol.task.JobPlan;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A constant with a labeled word stays inside, whichever column it meets, and however a pattern spells the word. */
class LabeledConstantsTest {
    private static final String POLICY = """
            format: csv
            match_words: [name]
            columns: {surname: sensitive, payer: public, note: scan, name: sensitive, quill: public}
            """;
    private static final String VISITS = "surname,payer,note,name,quill\n" + """
            Self,MEDICARE,none,Zelda Drevany,1
            York,SELF_PAY,SELF_CARE,Oswin Quill,2
            Okonkwo,Self,none,Ada Worblehat,3
            """.repeat(10);

    private SourceJob job;

    @BeforeEach
    void createJob(@TempDir Path directory) throws IOException {
        job = new SourceJob(directory).addFile("/visits", POLICY, VISITS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"Self", "SELF_PAY", "SELF", "self_pay", "SELF_CARE", "New_York"})
    void labeledWordStaysInsideAlthoughAPublicColumnShowsIt(String text) throws Exception {
        assertThat(SourceJob.readSentText(planCondition("fields[1].equals(\"" + text + "\")")))
                .doesNotContain(text);
    }

    /** The column payer shows that surname. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "if (fields[2].contains(\"Self\")) { count(context, \"found\"); }",
                "if (fields[1].equals(settings.get(\"target\"))) { count(context, \"found\"); }",
                "if (line.toString().contains(\"Self\")) { count(context, \"found\"); }",
                "if (fields[1].isEmpty() && Arrays.asList(fields).contains(\"Self\")) { count(context, \"found\"); }",
                "context.write(new Text(\"Self\"), new Text());",
                "context.write(new Text(fields[1]), new Text(settings.get(\"target\")));",
                "try { if (fields[1].isEmpty()) { Integer.parseInt(\"Self\"); } }"
                        + " catch (NumberFormatException e) { context.write(new Text(), new Text(e.getMessage())); }"
            })
    void labeledWordStaysInsideInEveryUse(String mapBody) throws Exception {
        JobPlan plan =
                job.set("target", "Self").addMapper("/visits", "", mapBody).plan();

        assertThat(SourceJob.readSentText(plan)).doesNotContain("Self");
    }

    @ParameterizedTest
    @ValueSource(strings = {"^.*quill.*$", "quill of Mr. Quill", "payer note quill", "payer;note;name;Oswin Quill"})
    void labeledWordStaysInsideAlthoughAColumnHasThatName(String pattern) throws Exception {
        assertThat(SourceJob.readSentText(planPattern(pattern))).doesNotContainIgnoringCase("quill");
    }

    @Test
    void headerWithAShortLabeledWordStaysInside() throws Exception {
        JobPlan plan = planCondition("line.toString().equals(\"surname,payer,note,name,quill\")");

        assertThat(SourceJob.readSentText(plan)).doesNotContain("quill");
        assertThat(plan.getExplanation().getLabeledWordsList()).isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                ".*[Oo]konkwo.*",
                "[Oo][Kk][Oo][Nn][Kk][Ww][Oo]",
                "Ok[ou]nkwo",
                "Ok[m-p]nkwo",
                "(O|o)konkwo",
                "(?:Oko|Aka)(?<end>nkwo|nda)",
                "Okonn?kwo",
                "Okoh*nkwo",
                "Ok+onk{1}wo",
                "Oko[- ]?nkwo",
                "\\QOko\\Enkwo",
                "\\x4fkonkwo",
                "\\b[Zz]elda\\s+[Dd]r[ea]vany\\b",
                "[ab][cd][ef][gh][ij] [ab][cd][ef][gh][ij] [ab][cd][ef][gh][ij] [Ww]orb(le|el)hat",
                "[ao][bk][co][dn][ek][fw][go][hi]?[jk]?[lm]?[no]?[pq]?"
            })
    void patternThatSpellsALabeledWordStaysInside(String pattern) throws Exception {
        JobPlan plan = planPattern(pattern);

        assertThat(SourceJob.readSentText(plan)).doesNotContain(pattern);
        assertThat(plan.getExplanation().getLabeledWordsList()).isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"[Ss]eps(is|es)", "[A-Z][a-z]+ \\d{1,3} ?(mg|mcg|ml)", "[^aeiou]konkwa", "Ok[ai]nkwo"})
    void otherPatternLeaves(String pattern) throws Exception {
        assertThat(SourceJob.readSentText(planPattern(pattern))).contains(pattern);
    }

    @Test
    void timeZoneLeaves() throws Exception {
        JobPlan plan = job.addMapper("/visits", "", "count(context, ZoneId.of(\"America/New_York\").getId());")
                .plan();

        assertThat(job.mapOutside(plan, 0)).isEqualTo(new SourceJob.Outcome(0, Map.of("America/New_York", 30L)));
    }

    @Test
    void timeZoneStaysInsideAsTheOperandOfAFilter() throws Exception {
        assertThat(SourceJob.readSentText(planCondition("fields[0].equals(\"America/New_York\")")))
                .doesNotContain("America/New_York");
    }

    private JobPlan planPattern(String pattern) throws IOException {
        return planCondition("fields[2].matches(\"" + pattern.replace("\\", "\\\\") + "\")");
    }

    private JobPlan planCondition(String condition) throws IOException {
        return job.addMapper("/visits", "", "if (" + condition + ") { count(context, \"found\"); }")
                .plan();
    }
}
