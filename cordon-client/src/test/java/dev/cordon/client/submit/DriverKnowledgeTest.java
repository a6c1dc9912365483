package dev.cordon.client.submit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.protocol.job.JobSpec;
import java.util.List;
import org.junit.jupiter.api.Test;

class DriverKnowledgeTest {
    private final DriverKnowledge knowledge = new DriverKnowledge(List.of("-Dyear=2026", "/visits/", "/out"));

    @Test
    void listingWithholdsAllButArgumentsAndClasses() {
        knowledge.recordListing();

        assertThat(listWithheldNames("1961-03-14")).containsExactly("cohort");
    }

    @Test
    void testOfAnyOtherPathThanAnArgumentOrAnOutputCountsAsAListing() {
        knowledge.recordLookup("/visits", "/visits");
        knowledge.recordLookup("/out/second", "/out/second");
        knowledge.recordLookup("/out/third", "/out/third");
        knowledge.recordDeletion("/out/third");
        assertThat(listWithheldNames("none")).isEmpty();

        knowledge.recordLookup("/out/second/born=1961-03-14", "/out/second/born=1961-03-14");

        assertThat(listWithheldNames("none")).isEmpty();
        assertThat(listWithheldNames("1961-03-14")).containsExactly("cohort");
        assertThat(listWithheldNames("1961-03-14")).containsExactly("cohort");
    }

    @Test
    void readWithholdsEverySettingThatNoEarlierJobHad() {
        knowledge.recordDataRead();

        assertThat(listWithheldNames("none")).containsExactly("cohort", "mapreduce.job.map.class", "year");
    }

    private List<String> listWithheldNames(String cohort) {
        return knowledge
                .withholdSettings(JobSpec.newBuilder()
                        .setOutputPath("/out/second")
                        .putSettings("mapreduce.job.map.class", "Count")
                        .putSettings("year", "2026")
                        .putSettings("cohort", cohort)
                        .build())
                .getWithheldSettingsList();
    }
}
