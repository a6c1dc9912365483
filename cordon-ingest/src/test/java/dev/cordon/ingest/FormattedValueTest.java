package dev.cordon.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.i18n.phonenumbers.PhoneNumberUtil;
import com.google.i18n.phonenumbers.PhoneNumberUtil.PhoneNumberFormat;
import com.google.i18n.phonenumbers.PhoneNumberUtil.PhoneNumberType;
import com.google.i18n.phonenumbers.Phonenumber.PhoneNumber;
import dev.cordon.ingest.label.dictionary.AllowedWords;
import dev.cordon.ingest.label.dictionary.Dictionary;
import dev.cordon.ingest.testing.MemoryIngest;
import java.io.IOException;
import java.sql.Timestamp;
import java.text.SimpleDateFormat;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.FormatStyle;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.Locale;
import java.util.TimeZone;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One number, date or name matches itself in whichever way a formatter or a person has written it. */
class FormattedValueTest {
    private static final String POLICY = "{format: csv, subject: id, columns: {reference: public, note: scan}}";
    private static final ZoneId ZONE = ZoneId.of("America/New_York");

    /** The narrowest places of a copy come first. A value that is withheld in one is withheld in all before it. */
    enum Scope {
        NONE,
        OWN_NOTE,
        OWN_FIELD,
        OTHER_NOTE,
        OTHER_FIELD
    }

    private static String quote(String field) {
        return "\"" + field.replace("\"", "\"\"") + "\"";
    }

    /** Asserts for a note and a public field of the value's record, of its subject and of another one whether they lose {@code copy}. */
    private static void assertScope(String value, String copy, Scope expected) throws IOException {
        String fields = quote(copy) + "," + quote("see " + copy + " above") + "\n";
        String file = "id,value,reference,note\nAA," + quote(value) + "," + fields + "AA,," + fields + "BB,," + fields;

        List<String> rows = Blocks.sanitize(POLICY, file);

        assertThat(rows).as("%s as %s", value, copy).hasSize(3);
        for (int row = 0; row < rows.size(); row++) {
            Scope note = row < 2 ? Scope.OWN_NOTE : Scope.OTHER_NOTE;
            Scope field = row < 2 ? Scope.OWN_FIELD : Scope.OTHER_FIELD;
            assertThat(List.of(rows.get(row).startsWith("#|#|#|"), rows.get(row).endsWith("|#")))
                    .as("the public field and the note of row %d, for %s as %s", row, value, copy)
                    .containsExactly(expected.compareTo(field) >= 0, expected.compareTo(note) >= 0);
        }
    }

    private static void assertAllMatch(List<String> spellings) throws IOException {
        for (String value : spellings) {
            for (String copy : spellings) {
                assertScope(value, copy, Scope.OTHER_FIELD);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"US", "CA", "GB", "DE", "FR", "IN", "CN", "AU", "IE", "MX", "NG", "DK", "JP"})
    void phoneNumberMatchesInEveryFormat(String region) throws IOException {
        PhoneNumberUtil phones = PhoneNumberUtil.getInstance();
        PhoneNumber number = phones.getExampleNumberForType(region, PhoneNumberType.MOBILE);
        List<String> spellings = new ArrayList<>(Stream.of(PhoneNumberFormat.values())
                .map(format -> phones.format(number, format))
                .toList());
        spellings.add(phones.formatOutOfCountryCallingNumber(number, "ES"));
        spellings.add(phones.formatOutOfCountryCallingNumber(number, "US"));
        List<String> values = new ArrayList<>(spellings);
        number.setExtension("204");
        values.add(phones.format(number, PhoneNumberFormat.INTERNATIONAL));
        values.add(phones.format(number, PhoneNumberFormat.RFC3966));

        for (String value : values) {
            for (String copy : spellings) {
                // A number of under 9 digits is not found within a longer run.
                if (!region.equals("DK") || value.length() > copy.length()) {
                    assertScope(value, copy, Scope.OTHER_FIELD);
                }
            }
        }
    }

    /** The JDK's formats, and those of JDBC, SQL Server, Oracle, HL7, C's ctime, JavaScript and Apache's logs. */
    private static List<String> formatMidnight(LocalDate date) {
        ZonedDateTime midnight = date.atStartOfDay(ZONE);
        List<String> spellings = new ArrayList<>();
        for (FormatStyle style : FormatStyle.values()) {
            for (Locale locale : List.of(Locale.US, Locale.UK)) {
                spellings.add(DateTimeFormatter.ofLocalizedDate(style)
                        .withLocale(locale)
                        .format(midnight));
                spellings.add(DateTimeFormatter.ofLocalizedDateTime(style)
                        .withLocale(locale)
                        .format(midnight));
            }
        }
        Stream.of(
                        DateTimeFormatter.ISO_LOCAL_DATE,
                        DateTimeFormatter.ISO_OFFSET_DATE_TIME,
                        DateTimeFormatter.ISO_ZONED_DATE_TIME,
                        DateTimeFormatter.RFC_1123_DATE_TIME)
                .forEach(formatter -> spellings.add(formatter.format(midnight)));
        Stream.of(
                        "MMM ppd yyyy pph:mma",
                        "dd-MMM-yy hh.mm.ss.SSSSSS a",
                        "yyyyMMdd",
                        "yyyyMMddHHmm",
                        "yyyyMMddHHmmss.SSSZ",
                        "EEE MMM ppd HH:mm:ss yyyy",
                        "EEE MMM dd yyyy HH:mm:ss 'GMT'Z (zzzz)",
                        "dd/MMM/yyyy:HH:mm:ss Z",
                        "ppM/ppd/yyyy",
                        "M / d / yyyy",
                        "M_d_yyyy",
                        "M\u2013d\u2013yyyy",
                        "MMMM\u00A0d,\u00A0yyyy",
                        "MMMM'&nbsp;'d,'&nbsp;'yyyy",
                        "MMMM d,\r\n\tyyyy",
                        "MMM d ''yy")
                .forEach(pattern -> spellings.add(
                        DateTimeFormatter.ofPattern(pattern, Locale.US).format(midnight)));
        spellings.add(Timestamp.valueOf(midnight.toLocalDateTime()).toString());
        spellings.add(formatAsJavaDate(midnight));
        return spellings;
    }

    /** As {@link Date#toString}, in the zone of {@code time}. */
    private static String formatAsJavaDate(ZonedDateTime time) {
        SimpleDateFormat format = new SimpleDateFormat("EEE MMM dd HH:mm:ss zzz yyyy", Locale.US);
        format.setTimeZone(TimeZone.getTimeZone(time.getZone()));
        return format.format(Date.from(time.toInstant()));
    }

    @ParameterizedTest
    @ValueSource(strings = {"1941-06-09", "1973-02-25", "2004-09-03"})
    void dateMatchesInEveryFormat(LocalDate date) throws IOException {
        for (String spelling : formatMidnight(date)) {
            assertScope(date.toString(), spelling, Scope.OTHER_FIELD);
            assertScope(spelling, date.toString(), Scope.OTHER_FIELD);
            assertScope(spelling, formatAsJavaDate(date.atStartOfDay(ZONE)), Scope.OTHER_FIELD);
            assertScope(date.plusDays(1).toString(), spelling, Scope.NONE);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1980-02-25 | room 4, 12, 1980/2/25
            1997-10-18 | bed 12, Oct 18 97
            1944-08-15 | room 12 - Aug 15 44
            1973-09-15 | bed 12 Sep 15 73
            1995-04-19 | 3/4 1995/4/19
            1935-10-15 | born 1935 Oct 15 09:30 wt 3400 g, well
            """)
    void dateMatchesBesideNumbersThatFormAnother(String date, String note) throws IOException {
        assertThat(Blocks.sanitize(POLICY, "id,value,reference,note\nAA," + date + ",x," + quote(note) + "\n"))
                .containsExactly("#|#|x|#");
    }

    @Test
    void timestampMatchesInEveryFormat() throws IOException {
        ZonedDateTime time = ZonedDateTime.of(2026, 3, 16, 21, 32, 17, 0, ZONE);

        assertAllMatch(List.of(
                formatAsJavaDate(time),
                DateTimeFormatter.RFC_1123_DATE_TIME.format(time),
                DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(time),
                DateTimeFormatter.ofPattern("yyyyMMddHHmmssZ").format(time),
                DateTimeFormatter.ofLocalizedDateTime(FormatStyle.FULL)
                        .withLocale(Locale.US)
                        .format(time),
                Timestamp.valueOf(time.toLocalDateTime()).toString()));
    }

    @Test
    void numberMatchesWithAnyLeadingZeros() throws IOException {
        assertAllMatch(List.of("041-00-3110", "041003110", "41003110", "041 00 3110", "0041003110"));
        assertAllMatch(List.of("7200127", "07200127", "0007200127"));
    }

    @Test
    void nameMatchesWithItsWordsInAnyOrder() throws IOException {
        assertAllMatch(List.of(
                "Tobiah Quillfeather",
                "Quillfeather, Tobiah",
                "QUILLFEATHER,TOBIAH J",
                "QUILLFEATHER^TOBIAH^JAMES^JR",
                "Tobiah J. Quillfeather",
                "Tobiah James Quillfeather, Jr.",
                "Dr. Tobiah Quillfeather III",
                "quillfeather tobiah"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            MRN7000005 | 7000005 | OTHER_NOTE
            MRN00418273 | 418273 | OTHER_NOTE
            MRN00418273 | 0000418273 | OTHER_NOTE
            7200126 | MRN0007200126 | OTHER_NOTE
            MRN-700-0005 | 7000005 | OTHER_NOTE
            012-345-67 | 1234567 | OTHER_NOTE
            Maria Cruz | Maria de la Cruz | OTHER_FIELD
            7000005-01 | 7000005 | OTHER_NOTE
            1961-03-14 | [1961,3,14] | OTHER_FIELD
            1961-03-14 | datetime.date(1961, 3, 14) | OTHER_NOTE
            1961-03-14 | 1961年3月14日 | OTHER_NOTE
            DREVANY/ZELDA | Zelda Drevany | OTHER_FIELD
            maria de la cruz | Cruz | OWN_FIELD
            Ann Ng | Ng, Ann | OTHER_FIELD
            XYZ987654321 | 987654321 | OTHER_FIELD
            123-45-6789A | 123-45-6789 | OTHER_FIELD
            123456789A | 123-45-6789 | OTHER_FIELD
            02141-4307 | 02141 | OTHER_NOTE
            (617) 555-0131 | 555-0131 | OWN_FIELD
            16175550131 | 617.555.0131 | OTHER_FIELD
            442079460018 | 020 7946 0018 | OWN_FIELD
            +16175550131 | (617) 555-0132 | NONE
            0007200127 | 72001270 | NONE
            1987-04-04 | 12,4th.04.1987 | OTHER_NOTE
            1964-12-17 | PID^1^19641217083015^F | OTHER_NOTE
            1961-03-14 | the 14th day of March, 1961 | OTHER_NOTE
            Zelda Drevany | Drevany | OWN_FIELD
            Zelda O'Drevany | O’Drevany | OWN_FIELD
            zelda drevany | Zelda | OWN_FIELD
            Zelda van Drevany | van | NONE
            Zelda Wu | Wu | OWN_FIELD
            Smith-Jones | Jones | OWN_FIELD
            Zelda Ann Drevany | Ann | OWN_NOTE
            Zelda Drevany (wife) | Drevany, Zelda | OTHER_FIELD
            Ольга Жукова | Жукова Ольга | OTHER_FIELD
            محمد حسن | حسن محمد | OTHER_FIELD
            Zelda Drevany | Mrs. Drevany | OTHER_FIELD
            Qi | Mr Qi | OTHER_FIELD
            Qi | qi gong | OWN_FIELD
            Zelda Drevany | Zelda told Dr Drevany | OWN_FIELD
            Acute viral sinusitis (disorder) | viral | NONE
            AS-REF | as | NONE
            Mu?oz | Munoz | OTHER_NOTE
            Munoz | Mu?oz | OTHER_NOTE
            M?ller | Mueller | OTHER_FIELD
            Jos? Mu?oz | Munoz, Jose | OTHER_FIELD
            Th? | the | OWN_FIELD
            """)
    void copyIsWithheldWhereItIsNoChanceMatch(String value, String copy, Scope expected) throws IOException {
        assertScope(value, copy, expected);
    }

    @Test
    void nameInTwoColumnsIsWithheldFromPublicFieldsOfOtherSubjects() throws IOException {
        String file = """
                first,middle,last,guarantor
                Zelda,Ann,Qi,x
                Tobiah,,Quillfeather,"QI, ZELDA"
                Oswin,,Pellinore,Tobiah J Quillfeather
                Bram,,Hollowell,Oswin Quillfeather
                """;

        assertThat(Blocks.sanitize("{format: csv, columns: {guarantor: public}}", file))
                .containsExactly("#|#|#|x", "#|#|#|#", "#|#|#|#", "#|#|#|Oswin Quillfeather");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            she came in today with her son Tobiah and is not well at all | Tobiah | true
            she came in today with a cough and her granddaughter, Tobiah, drove | Tobiah | true
            we spoke with Drevany about the results of the last two weeks | Drevany | true
            we told Mrs. Drevany about the results of the last two weeks | Drevany | true
            she came in today with a cough and takes Digoxin every day | Digoxin | false
            we saw her for Congestive Heart Failure again over the last two weeks | heart failure | false
            """)
    void nameThatProseIntroducesIsWithheldFromNotesOfOtherSubjects(String prose, String word, boolean expected)
            throws IOException {
        String file = "id,text,note,labels\nAA," + quote(prose) + ",,text\nBB,," + word + " again,\n";
        for (String textClass : List.of("sensitive", "scan")) {
            String policy = "{format: csv, subject: id, label_column: labels, columns: {note: scan, text: %s}}";

            assertThat(Blocks.sanitize(policy.formatted(textClass), file)
                            .getLast()
                            .contains(word))
                    .as(textClass)
                    .isEqualTo(!expected);
        }
    }

    @Test
    void unlabeledCopyCancelsNoLabelOfFullNameForNotes() throws IOException {
        String policy = "{format: csv, label_column: labels, columns: {contact: public, note: scan}}";
        String file = """
                contact,note,labels
                Zelda Quill,,contact
                Aspirin,,contact
                Zelda Quill,takes Aspirin,
                Aspirin,"met Quill, Zelda",
                """;

        assertThat(Blocks.sanitize(policy, file))
                .containsExactly("#||#", "#||#", "Zelda Quill|takes Aspirin|#", "Aspirin|#|#");
    }

    @Test
    void allowedWordsAreNoName() throws IOException {
        Dictionary dictionary = MemoryIngest.ingest("format: csv", "id,name\n1,Will Call\n".getBytes(UTF_8))
                .dictionary();

        assertThat(dictionary.findValuesInConstant("call, will")).isNotEmpty();
        assertThat(dictionary.findValuesInConstant("Mr Call")).isNotEmpty();
        assertThat(new AllowedWords(dictionary, List.of("will", "call")).findValuesInConstant("Mr Call, will"))
                .isEmpty();
    }

    @Test
    void lostLetterIsFilledAnywhereInLongNoteButNotInContraction() throws IOException {
        String filler = "stable overnight ".repeat(20);
        String file = "name,note\nMunoz,\nHess,\n,%1$sa?b %1$sMu?oz %1$s\n,he?s well\n".formatted(filler);

        assertThat(Blocks.sanitize("{format: csv, columns: {note: scan}}", file))
                .endsWith("#|#", "#|he?s well");
    }

    @Test
    void ownNumberMatchesAfterGroupOfZerosAndOneDigit() throws IOException {
        assertThat(Blocks.sanitize("{format: csv, columns: {memo: public}}", "ssn,memo\n1234567,ssn 001-23-4567\n"))
                .containsExactly("#|#");
    }

    @Test
    void shortCodeIsWithheldFromFixedWidthLineOfItsRecord() throws IOException {
        String file = "code,note\nE11.9,00E11920260314\nE11.9,E11.95\n";

        assertThat(Blocks.sanitize("{format: csv, columns: {note: scan}}", file))
                .containsExactly("#|#", "#|E11.95");
    }

    @Test
    void patternMatchesAcrossTags() throws IOException {
        String policy = "{format: csv, columns: {note: scan}, patterns: ['\\b\\d{3}-\\d{2}-\\d{4}\\b']}";

        assertThat(Blocks.sanitize(policy, "id,note\nA,123-<b>45</b>-6787\nC,<b>45</b>\n"))
                .containsExactly("#|#", "#|<b>45</b>");
    }

    @ParameterizedTest
    @ValueSource(strings = {"{\"dx\": null}", "{\"dx\": {}}", "[{\"dx\": []}]", "{\"columns\": [\"dx\"]}"})
    void labelThatIsAnObjectNamesColumnsByItsMembers(String label) throws IOException {
        String file = "{\"dx\": \"flu\", \"ward\": \"ER\", \"labels\": \"\"}\n"
                + "{\"dx\": \"Q87.41\", \"ward\": \"ICU\", \"labels\": " + label + "}\n";

        assertThat(Blocks.sanitize("{format: jsonl, label_column: labels, columns: {dx: public, ward: public}}", file))
                .anyMatch(row -> row.contains("flu"))
                .noneMatch(row -> row.contains("Q87"));
    }
}
