package dev.cordon.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cordon.ingest.block.OriginalBlock;
import dev.cordon.ingest.label.LabelSummary;
import dev.cordon.ingest.label.Labeler;
import dev.cordon.ingest.label.ValueCollector;
import dev.cordon.ingest.label.dictionary.AllowedWords;
import dev.cordon.ingest.label.dictionary.Dictionary;
import dev.cordon.ingest.label.index.LaterLabels;
import dev.cordon.ingest.policy.PolicyParser;
import dev.cordon.ingest.table.Records;
import dev.cordon.ingest.table.Schema;
import dev.cordon.ingest.table.TableReader;
import dev.cordon.ingest.testing.MemoryIngest;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The matching rules, between a table of people and a table of visits. */
class MatchingTest {
    private static final String PEOPLE_POLICY =
            "{format: tsv, label_column: labels, columns: {drug: public}, subject: id, common_values: [born], match_words: [name]}";
    private static final String PEOPLE = """
            id\tname\tborn\tcode\tnumber\tdrug\tlabels
            A-7001\tWu\t1948-11-02\tTB\t4711\tZovia\tdrug
            A-7002\tKaren O'Dowd\t1990-01-15\tHPV\t03755\tAspirin\tdrug
            A-7003\tSøren Weiß\t\tC50.9\t208-555-0177\tAspirin\t
            A-7004\tZoë\t1955-05-06T00:00:00Z\tAsthma\t7.3100452E7\t54321\tdrug
            A-7005\tRen&eacute;e\t\tΑΣΘΜΑ\t556677\t\t
            00318\tXi\t\t\t\t\t
            """;
    private static final String VISITS_POLICY = """
            format: tsv
            columns: {reference: public, note: scan}
            subject: person
            patterns: ['\\b\\d{3}-\\d{2}-\\d{4}\\b']
            """;

    private static Records readRecords(String policy, String file) throws IOException {
        return Objects.requireNonNull(new TableReader(
                        new ByteArrayInputStream(file.getBytes(UTF_8)), PolicyParser.parse(policy), UTF_8, 1 << 20)
                .readBatch());
    }

    private static Dictionary collectPeople() throws IOException {
        return ValueCollector.collectDictionary(List.of(readRecords(PEOPLE_POLICY, PEOPLE)));
    }

    /** Also asserts that the search of a block that was sanitized earlier gives the same answer. */
    private static boolean isWithheld(Dictionary dictionary, String person, String reference, String note)
            throws IOException {
        String file = "person\treference\tnote\n" + person + "\t" + reference + "\t" + note + "\n";
        boolean isWithheld = Labeler.labelRecords(readRecords(VISITS_POLICY, file), dictionary)
                        .getWithheldFieldsCount()
                > 0;
        MemoryIngest.IngestedFile earlier = MemoryIngest.ingest(VISITS_POLICY, file.getBytes(UTF_8));
        OriginalBlock block = OriginalBlock.open(earlier.blocks().getFirst().originalBytes());
        boolean wasWithheld = block.getSanitizedView().getWithheldRows(2).length > 0;
        assertThat(wasWithheld
                        || LaterLabels.occurIn(
                                block.getSanitizedView(), block::findColumn, Schema.parse(earlier.table()), dictionary))
                .as("the later search")
                .isEqualTo(isWithheld);
        return isWithheld;
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            # The text, and whether it is withheld from a public and from a scan field of another person.
            hpv | false | true
            tests for HPV-16 | false | true
            ASTHMA | true | true
            has asthma | false | true
            asthmatic | false | false
            see C509 | true | true
            for karen odowd | true | true
            Karen | false | false
            03755 | false | true
            037.55 | false | false
            103755 | false | false
            54321 | false | false
            4711 | false | false
            TB | false | false
            55-66-77 | true | true
            ref 556677 | false | true
            tel 0012085550177 | true | true
            +1208-555-0177 | false | true
            1948-11-02 | false | false
            takes Zovia | false | true
            Aspirin | false | false
            # Other spellings
            patientKarenODowdNotes | true | true
            HPVpositive | false | true
            HPVPositive | false | true
            éHPVPositive Ω | false | true
            line\\nA-7002 | true | true
            line\\\\tA7002 | true | true
            q=x%3DA-7002 | true | true
            x%2520A7002 | true | true
            Karen%20O%27Dowd | true | true
            Karen O&#x27;Dowd | true | true
            Karen&nbsp;O&apos;Dowd | true | true
            Zo%C3%AB | false | true
            Zo%EB | false | true
            Zo\\u00eb | false | true
            Zo\\303\\253 | false | true
            ZoÃ« | false | true
            Zoe\u0308 | false | true
            ＨＰＶ | false | true
            H\u00ADPV | false | true
            SOREN WEISS | true | true
            ασθμα | true | true
            met Renee | false | true
            73100452 | true | true
            556677.0 | true | true
            5.56677E5 | true | true
            ssn\\n123-45-6789 | false | true
            123%2D45%2D6789 | false | true
            １２３\u201145\u20116789 | false | true
            100% & more \\ | false | false
            """)
    void withholdsByColumnClass(String text, boolean expectedInPublic, boolean expectedInScan) throws IOException {
        Dictionary dictionary = collectPeople();

        assertThat(isWithheld(dictionary, "B-1", text, "")).as("public").isEqualTo(expectedInPublic);
        assertThat(isWithheld(dictionary, "B-1", "", text)).as("scan").isEqualTo(expectedInScan);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            a7001 | met Wu | true
            318 | met Xi | true
            0000318 | met Xi | true
            A-7001 | born 1948/11/02 | true
            A-7001 | old TB | true
            A-7001 | room 4711 | true
            A-7001 | 4711 | false
            A-7002 | Karen | true
            A-7002 | met ODOWD | true
            A-7002 | on aspirin | true
            A-7004 | born 1955-05-06 | true
            A-7004 | lot 54321 | true
            """)
    void withholdsOwnValuesOnlyFromTheirSubject(String person, String text, boolean expectedInPublic)
            throws IOException {
        Dictionary dictionary = collectPeople();

        assertThat(isWithheld(dictionary, person, text, "")).isEqualTo(expectedInPublic);
        assertThat(isWithheld(dictionary, person, "", text)).isTrue();
        assertThat(isWithheld(dictionary, "A-7005", text, text)).isFalse();
        assertThat(isWithheld(dictionary, "", text, text)).isFalse();
    }

    /** Repeated fields are searched once, but each record has its own values and its own subject. */
    @Test
    void aRepeatedFieldIsWithheldOnlyWhereItIsAnOwnValue() throws IOException {
        String file = """
                person,name,phone,ward
                P1,Al,,Ng
                P2,Ng,,Ng
                P2,,,Ng
                P1,,,Ng
                P1,,,44-617-555-0123
                P3,,6175550123,44-617-555-0123
                P1,,,44-617-555-0123
                """;

        assertThat(Blocks.sanitize(
                        "{format: csv, columns: {ward: public}, subject: person, common_values: [phone]}", file))
                .map(row -> row.substring("#|#|#|".length()))
                .containsExactly("Ng", "#", "#", "Ng", "44-617-555-0123", "#", "44-617-555-0123");
        assertThat(Blocks.sanitize("{format: csv, columns: {ward: public}, common_values: [name, phone]}", file))
                .map(row -> row.substring("#|#|#|".length()))
                .containsExactly("Ng", "#", "Ng", "Ng", "44-617-555-0123", "#", "44-617-555-0123");
    }

    @ParameterizedTest
    @CsvSource({"has 296.32 again, true", "has 29632, true", "paid 29.632, false", "lot 2963-2, false"})
    void fiveDigitCodeMatchesInAScanFieldOnlyAsItIsGrouped(String note, boolean expected) throws IOException {
        Dictionary dictionary = ValueCollector.collectDictionary(
                List.of(readRecords("{format: csv, columns: {ward: public}}", "code,ward\n296.32,ICU\n")));

        assertThat(isWithheld(dictionary, "B-1", "", note)).isEqualTo(expected);
    }

    @Test
    void pluralIsListedAsTheWordThatAllowsIt() throws IOException {
        List<String> words = collectPeople().findValuesInConstant("asthmas?");

        assertThat(words).containsExactly("asthma");
        assertThat(new AllowedWords(collectPeople(), words).findValuesInConstant("asthmas?"))
                .isEmpty();
    }

    @Test
    void anAllowedWordCountsOnlyAsAnOwnValue() throws IOException {
        Dictionary dictionary =
                new AllowedWords(collectPeople(), List.of(AllowedWords.normalizeWord("ASTHMA"), "karenodowd"));

        assertThat(isWithheld(dictionary, "B-1", "asthma", "has asthma")).isFalse();
        assertThat(isWithheld(dictionary, "A-7004", "", "has asthma")).isTrue();
        assertThat(dictionary.findValuesInConstant("asthma|\\bHPV\\b|Karen O'Dowd"))
                .containsExactlyInAnyOrder("hpv", "karen", "dowd", "karen o dowd");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '!',
            value = {"tb!true", "flu|TB!true", "flu, TB!true", "tb_screening!false", "code 4711!true"})
    void twoLettersMatchOnlyAWholeConstantOrItem(String constant, boolean expected) throws IOException {
        assertThat(collectPeople().findValuesInConstant(constant).isEmpty()).isEqualTo(!expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"C50.9", "Karen Dowd", "208-555-0177"})
    void anIdentifierCannotBeAllowed(String word) {
        assertThatThrownBy(() -> AllowedWords.normalizeWord(word)).hasMessageContaining("is an identifier");
    }

    /** Otherwise a day's few labels would withdraw every earlier block that has the same account or facility. */
    @Test
    void aPublicValueThatAnotherIngestLabeledLeavesUnlabeledInItsOwnColumn() throws IOException {
        String policy = "{format: csv, label_column: labels, default: public}";
        String header = "account,payer,labels\n";
        Dictionary dictionary =
                ValueCollector.collectDictionary(List.of(readRecords(policy, header + "AC-100,x,account\n")));

        assertThat(Labeler.labelRecords(readRecords(policy, header + "AC-100,x,\nx,AC-100,\n"), dictionary)
                        .getWithheldCountsList())
                .containsExactly(0, 0, 1);
    }

    @Test
    void unlabeledTextThatMentionsLabeledValueCancelsNoLabel() throws IOException {
        Dictionary dictionary = ValueCollector.collectDictionary(List.of(readRecords(
                "{format: csv, label_column: labels, default: public}",
                "contact,labels\nZelda Quillfeather,contact\nreferred by Zelda Quillfeather,\n")));

        assertThat(isWithheld(dictionary, "B-1", "", "met Zelda Quillfeather")).isTrue();
        assertThat(isWithheld(dictionary, "B-1", "referred by Zelda Quillfeather", ""))
                .isTrue();
    }

    @Test
    void unlabeledCopyInAnotherBatchCancelsNoLabelForScanFields() throws IOException {
        String policy = "{format: csv, label_column: labels, default: public}";
        Dictionary dictionary = ValueCollector.collectDictionary(List.of(
                readRecords(policy, "contact,labels\nZelda Quillfeather,\nDrevany,\n"),
                readRecords(policy, "contact,labels\nZelda Quillfeather,contact\nDrevany,contact\n")));

        assertThat(isWithheld(dictionary, "B-1", "", "met Zelda Quillfeather")).isTrue();
        assertThat(isWithheld(dictionary, "B-1", "", "met Drevany")).isTrue();
        assertThat(isWithheld(dictionary, "B-1", "Drevany", "")).isFalse();
    }

    @Test
    void theSummaryCountsExcludedRecordsAndNamesOnlyFrequentWords() throws IOException {
        Records records = readRecords(
                VISITS_POLICY,
                "person\treference\tnote\n" + "B\t\tmild asthma\n".repeat(30) + "B\t\tKaren O'Dowd\n"
                        + "B\t\tfine\n".repeat(60) + "B\t\t5\" cut\n".repeat(9));
        LabelSummary summary = new LabelSummary();

        summary.addLabels(records.schema(), Labeler.labelRecords(records, collectPeople()));

        assertThat(summary.formatFindings())
                .contains("9 more record(s) stay inside: malformed")
                .containsPattern("note +scan +40.0% +dictionary 31, whole record 9; 'asthma' 30\n")
                .doesNotContain("reference", "karen");
    }
}
