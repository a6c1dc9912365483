package dev.cordon.ingest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.ingest.label.Labeler;
import dev.cordon.ingest.label.ValueCollector;
import dev.cordon.ingest.policy.PolicyParser;
import dev.cordon.ingest.table.Records;
import dev.cordon.ingest.table.TableReader;
import dev.cordon.protocol.ingest.RecordLabels;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.Charset;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A labeled value in the notations that exporters, mail programs and wrong encodings give it. */
class SpellingTest {
    private static final String POLICY =
            "{format: csv, subject: id, columns: {reference: public, note: scan}, common_values: [own]}";

    private static String formatRow(String... fields) {
        return Stream.of(fields)
                .map(field -> "\"" + field.replace("\"", "\"\"") + "\"")
                .collect(Collectors.joining(",", "", "\n"));
    }

    /** Whether the last of {@code rows} loses its reference or its note. */
    private static boolean isWithheld(String... rows) throws IOException {
        byte[] file = ("id,value,own,reference,note\n" + String.join("", rows)).getBytes(UTF_8);
        Records records = Objects.requireNonNull(
                new TableReader(new ByteArrayInputStream(file), PolicyParser.parse(POLICY), UTF_8, 1 << 20)
                        .readBatch());
        RecordLabels labels = Labeler.labelRecords(records, ValueCollector.collectDictionary(List.of(records)));
        return labels.getWithheldCountsList().getLast() > 0
                || labels.getWeightsList().getLast() <= 0;
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            Zelda Quill | <b>Zelda</b> <b>Quill</b>
            Zelda Quill | Zelda<br/>Quill
            Zelda Quill | Zelda<span style="a:b"><!-- x -->Quill
            Zelda Quill | &lt;b&gt;Zelda&lt;/b&gt;&amp;nbsp;Quill
            Zelda Quill | [b]Zelda[/b] Quill
            Zelda Quill | <a href="?q=Zelda%20Quill">link</a>
            Zelda Quill | Zelda=20Quill
            Zelda Quill | Zelda_x0020_Quill
            Zelda Quill | Zelda_x000D_ Quill
            Zelda Quill | {\\b Zelda\\b0  Quill\\par}
            Zelda Quill | Zelda%2525252520Quill
            <b>Zelda</b> <b>Quill</b> | met Zelda Quill
            Müller | M=C3=BCller
            Müller | =?ISO-8859-1?Q?M=FCller?=
            Müller | M\\'fcller
            Müller | M&UUML;LLER
            Müller | M&uumlller
            Żukow | \\u379?ukow
            Żukow | &Zdot;ukow
            Šimek | &#138;imek
            Жуков | &ZHcy;&ucy;&kcy;&ocy;&vcy;
            Παπας | &Pi;&alpha;&pi;&alpha;&sigmaf;
            𠮷田 | \\U00020BB7\\u{7530}
            ADA KING | name=ADA%20KING
            Regina King | a&regina%20King
            Pemberwick | the Pemberwicks
            Smith | the Smiths
            Jones | the Joneses
            Zelda Quillfe | two Zelda Quillfes
            1961-03-11 00:00:00+00:00 | born 1961-03-11
            1961-03-11T00:00:00.000-05:00[America/New_York] | born 1961-03-11
            1961-03-11 00:00:00 UTC | born 1961-03-11
            3/1/1961 0:00 | born 3/1/1961
            3/11/1961 12:00:00 AM | born 3/11/1961
            11.03.1961 00:00 | born 11.03.1961
            11MAR1961:00:00:00 | born 11 Mar 1961
            11-MAR-61 12.00.00.000000 AM | born 11-Mar-61
            Mar 11 1961 12:00AM | born Mar 11, 1961
            19610311000000-0500 | born 1961-03-11
            19610311T000000Z | born 19610311
            3/26/1961, 12:00 a.m. | born 3/26/1961
            26/3/1961 12:00:00 a. m. | born 26/3/1961
            March 26, 1961 at 12:00:00 AM | born March 26, 1961
            26.03.1961 um 00:00 | born 26.03.1961
            1961/3/26 上午12:00:00 | born 1961/3/26
            1961-03-04 | born 03/04/1961
            1961-03-04 | born 4.3.1961
            1961-03-04 | born 3/4/61
            1961-03-04 | born March 4th, 1961
            1961-03-04 | born on the 4th of March 1961
            1961-03-04 | born 04MAR1961
            2011-03-04 | born 04-Mar-11
            1961-03-04 | born 1961/3/4
            1961-03-04 | temperature 98.6 3/4/1961
            1961-03-04 | pressure 120/80 3/4/61
            1961-03-14 | room 12 March 14, 1961
            1961-12-04 | took 1/2 12/4/61
            3/14/1961 | born 1961-03-14
            14 Sept. 1961 | born 09/14/1961
            3/14/1961 0:00 | born 14 March 1961
            {"born": "3/14/1961"} | born 1961-03-14
            2026-03-14T09:30:15Z | died 2026-03-14 09:30:15
            2026-03-14T14:35:19.120Z | died 2026-03-14T14:35:19+00:00
            2026-03-14T14:35:19 | died 3/14/2026 2:35:19 PM
            2026-03-14T14:35 | died 2026-03-14 2:35 p.m.
            3/14/2026 9:30:15 AM | died 2026-03-14T09:30:15Z
            48213.7500 | balance 48,213.75
            48213.75 | balance 48213.750
            48213.75 | balance 48,213.750000
            48213.5 | Betrag 48213,500
            1961-03-14 | born 14.03.61
            1961-03-14 | born 3-14-61
            14.03.61 | born 1961-03-14
            1961-03-04 | born 03041961
            1961-03-14 | DOB14031961
            03041961 | born 1961-03-04
            58213.5 | balance 58213.50
            58213.5000 | balance 58213.50
            A123456 | 990071A12345620260314
            7QX4RT5WK10 | 40000000000109900717QX4RT5WK10     402026-03-14
            KLM4821397 | 00MKLM4821397
            Zelda Quill | 0071ZELDA QUILLF19610314
            Zelda Quill | 0071FZELDA QUILL     1961
            b'Zelda Quill' | met Zelda Quill
            b"O'Zrien" | met O'Zrien
            b'M\\xc3\\xbcller' | met Müller
            u'Vornquist' | met Vornquist
            [b'Vornquist'] | met Vornquist
            bytearray(b'Vornquist') | met Vornquist
            Some(Vornquist) | met Vornquist
            Optional[Vornquist] | met Vornquist
            np.int64(4821397) | chart 4821397
            Timestamp('1961-03-11 00:00:00') | born 1961-03-11
            Mu\uFFFDoz | met Muñoz
            Jos\uFFFD\uFFFD Mu\uFFFD\uFFFDoz | met JOSÉ MUÑOZ
            Jos? Quill | met José Quill
            José Muñoz | met Jos? Mu?oz
            Muñoz | met MU??OZ
            1957-03-14Z | born 1957-03-14
            1958-03-14-05:00 | born 1958-03-14
            1958-03-14+05:30 | born 1958-03-14
            <![CDATA[Drevany]]> | met Drevany
            .83719234E+08 | chart 83719234
            Müller | M<U+00FC>ller
            Müller | M<fc>ller
            Müller | M<c3><bc>ller
            Müller | M\\XFC\\ller
            Müller | M\\XC3BC\\ller
            Zelda Quill | Zelda\\.br\\Quill
            """)
    void findsAValueOfAnotherRecord(String value, String note) throws IOException {
        assertThat(isWithheld(formatRow("P-1", value, "", "", ""), formatRow("P-2", "", "", "", note)))
                .isTrue();
        assertThat(isWithheld(formatRow("P-1", "Unrelated", "", "", ""), formatRow("P-2", "", "", "", note)))
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            Thistlewick | Thistlewick’s daughter
            Thistlewick | “Thistlewick”called
            O'Zrien | Mr O’Zrien—stable
            Nguyễn | Ms Nguyễn
            MARTÍNOZ | MARTÍNOZ called
            Łukasz | Łukasz called
            Жуковар | Жуковар called
            田中太郎 | 田中太郎 called
            """)
    void findsAValueInMisdecodedText(String value, String note) throws IOException {
        for (Charset charset : List.of(ISO_8859_1, Charset.forName("windows-1252"))) {
            String once = new String(note.getBytes(UTF_8), charset);
            for (String damaged : List.of(once, new String(once.getBytes(UTF_8), charset))) {
                assertThat(isWithheld(formatRow("P-1", value, "", "", ""), formatRow("P-2", "", "", "", damaged)))
                        .as(damaged)
                        .isTrue();
            }
        }
    }

    @Test
    void joinsTheLinesOfQuotedPrintableText() throws IOException {
        assertThat(isWithheld(formatRow("P-1", "", "Müller", "", "Ms M=C3=\r\n=BCller")))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"Mu\uFFFDoz", "MARTÃ?NOZ", "Mu&unknown;oz", "=?utf-8?B?TXXDsW96?=", "{\\ansicpg1251 \\'c6}"})
    void withholdsTextThatItCannotDecode(String note) throws IOException {
        assertThat(isWithheld(formatRow("P-1", "", "", "", note))).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"SpO2=90 and HR=81bpm", "a < b > c & d; 5% [x]", "he does this", "Â¿quÃ©? â€œsÃ\u00ADâ€"})
    void letsOrdinaryTextLeave(String note) throws IOException {
        assertThat(isWithheld(
                        formatRow("P-1", "Doe", "", "", ""),
                        formatRow("P-2", "Thi", "", "", ""),
                        formatRow("P-3", "", "", note, note)))
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1042 | 1042.0
            00000977 | 977.0
            7 | 7.0000000000
            1042 | 1.042E3
            1042 | 1042,00
            100000 | 1e+05
            9046 | 9,046.00
            42 | 42%2E0
            42 | b'42'
            Jan Kříž | JAN KRIZ
            A 42 | A_x0020_42
            8812010 | Patient/8812010
            17 | https://localhost/fhir/Patient/17/_history/2
            urn:uuid:3edac2e3-d223 | Patient/3edac2e3-d223
            AB-123 | AB/123
            """)
    void equatesTheSpellingsOfASubject(String subject, String otherSpelling) throws IOException {
        String person = formatRow(subject, "", "Vornquist", "", "");

        assertThat(isWithheld(person, formatRow(otherSpelling, "", "", "", "Ms Vornquist")))
                .isTrue();
        assertThat(isWithheld(person, formatRow(subject + "0", "", "", "", "Ms Vornquist")))
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            # The value, the text, and whether a public field loses it in the value's record and in the subject's others.
            97 | aged 97 years | true | false
            97 | 97 | false | false
            O+ | group O+ confirmed | true | false
            F | sex F | false | false
            7 | stage 7 | false | false
            2139.0 | zip 2139 | true | true
            2139.0 | zip 02139 | true | true
            02139 | zip 2139 | true | true
            1961 | 1961 | true | false
            02139 | 2139.0 | true | false
            471 | 471.0 | true | false
            4714.0 | 4714.00 | true | false
            4711 | 4,711.00 | true | false
            4711 | 4711.5 | false | false
            1961 | 1961-05-06 | false | false
            Lee | the Lees | true | true
            """)
    void withholdsShortValuesFromTheirSubject(
            String value, String text, boolean expectedInRecord, boolean expectedInSubject) throws IOException {
        String person = formatRow("PERSON", "", value, "", "");

        assertThat(isWithheld(formatRow("", "", value, "", text))).isTrue();
        assertThat(isWithheld(person, formatRow("PERSON", "", "", "", text))).isTrue();
        assertThat(isWithheld(formatRow("", "", value, text, ""))).isEqualTo(expectedInRecord);
        assertThat(isWithheld(person, formatRow("PERSON", "", "", text, ""))).isEqualTo(expectedInSubject);
        assertThat(isWithheld(person, formatRow("OTHER", "", "", text, text))).isFalse();
    }

    /** The second column is a subject with the key that an earlier release stored for the first. */
    @ParameterizedTest
    @CsvSource({"42.0, 420", "7.00, 700", "1e+05, 1e05", "42%2E0, 420", "42&#46;0, 420"})
    void findsOwnValuesUnderTheSubjectKeyOfAnEarlierRelease(String subject, String storedSubject) throws IOException {
        String person = formatRow(storedSubject, "", "Vornquist", "", "");

        assertThat(isWithheld(person, formatRow(subject, "", "", "", "Ms Vornquist")))
                .isTrue();
        assertThat(isWithheld(person, formatRow("51.0", "", "", "", "Ms Vornquist")))
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource({"4711, scans/4711/letter.pdf", "4711, 4711", "47, 2027/47", "47.0, 00047"})
    void withholdsAShortSubjectFromItsPublicFields(String subject, String reference) throws IOException {
        assertThat(isWithheld(formatRow(subject, "", "", reference, ""))).isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Muñoz",
                "MÜLLER",
                "MARTÍNOZ",
                "Weißkopf",
                "Nguyễn",
                "TRỊNH",
                "Łukasz",
                "Čapek",
                "Simões",
                "Жуковар",
                "O’Zrien"
            })
    void findsAValueInMisdecodedTextWhoseCaseWasChanged(String value) throws IOException {
        for (Charset charset : List.of(ISO_8859_1, Charset.forName("windows-1252"))) {
            String misdecoded = new String((value + " called").getBytes(UTF_8), charset);
            for (String note : List.of(misdecoded.toLowerCase(Locale.ROOT), misdecoded.toUpperCase(Locale.ROOT))) {
                assertThat(isWithheld(formatRow("P-1", value, "", "", ""), formatRow("P-2", "", "", "", note)))
                        .as(note)
                        .isTrue();
            }
        }
    }

    @ParameterizedTest
    @CsvSource({
        "Ted Well, tolerated well on day 10",
        "E11.9, for E11.95",
        "1961-03-04, born 3/5/1961",
        "1961-03-04, chart 903041961",
        "1950-10-12, range 10-12.50",
        "48213.75, balance 48213.751",
        "Müller, met Möller",
        "Mu\uFFFDoz, met Mutoz",
        "Fran, met François",
        "Sá, yes? s? sí"
    })
    void letsSimilarTextLeave(String value, String note) throws IOException {
        assertThat(isWithheld(formatRow("P-1", value, "", "", ""), formatRow("P-2", "", "", "", note)))
                .isFalse();
    }

    @Test
    void withholdsAPublicFieldThatIsALiteralOfAValue() throws IOException {
        assertThat(isWithheld(formatRow("P-1", "Vornquist", "", "", ""), formatRow("P-2", "", "", "b'Vornquist'", "")))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"x-MacRoman", "IBM437", "IBM850"})
    void findsAValueInTextThatWasReadInAnotherCodePage(String charsetName) throws IOException {
        for (String value : List.of("Müller", "MARTÍNOZ", "Łukasz", "Nguyễn", "O’Zrien", "Жуковар")) {
            String misdecoded = new String(value.getBytes(UTF_8), charsetName);

            assertThat(isWithheld(formatRow("P-1", value, "", "", ""), formatRow("P-2", "", "", "", misdecoded)))
                    .as(misdecoded)
                    .isTrue();
            assertThat(isWithheld(formatRow("P-1", misdecoded, "", "", ""), formatRow("P-2", "", "", "", value)))
                    .as(misdecoded)
                    .isTrue();
        }
    }

    @Test
    void findsATextOfWindows1252ThatAParquetFileHoldsAsBinary() throws IOException {
        String file = "name,note\n" + HexFormat.of().formatHex("Jürgen Müller".getBytes(ISO_8859_1))
                + ",fine\nAl,met Jürgen Müller\n";

        assertThat(Blocks.sanitize("{format: parquet, columns: {note: scan}}", file))
                .containsExactly("#|fine", "#|#");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1944-03-14T04:00:00Z | born 1944-03-14
            1944-03-14T05:00:00.000+00:00 | born 1944-03-14
            1944-03-31T23:00:00Z | born 1944-04-01
            1944-03-13 18:30:00 UTC | born 1944-03-14
            1944-03-13 23:00:00 | born 1944-03-14
            4a6f73e9 | met José
            2026-03-14T09:31:00Z | died 2026-03-14 09:31
            2026-03-14T09:31:16Z | died 3/14/2026
            12.5000 | paid 12.50
            """)
    void withholdsWhatAValueMayStandForFromItsSubjectOnly(String value, String note) throws IOException {
        String person = "P-1," + value + ",,,\n";

        assertThat(isWithheld("," + value + ",,," + note + "\n")).isTrue();
        assertThat(isWithheld(person, formatRow("P-1", "", "", "", note))).isTrue();
        assertThat(isWithheld(person, formatRow("P-2", "", "", "", note))).isFalse();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '!', quoteCharacter = '`', textBlock = """
            # The value, a note, and whether the note is withheld for the value's subject and for another.
            {Q87.41,Z21.77} ! for Q87.41 ! true ! true
            ["Q87.41", "Z21.77"] ! for Z21.77 ! true ! true
            ['Vornquist', "O'Zrien"] ! met O'Zrien ! true ! true
            {"name": "Vornquist, Al", "use": "home"} ! met Vornquist, Al ! true ! true
            {"Q87.41": "primary", "Z21.77": "other"} ! for Q87.41 ! true ! true
            Q87.41;Z21.77 ! for Q87.41 ! true ! true
            Q87.41, Z21.77 ! for Z21.77 ! true ! true
            48213977|48213978 ! chart 48213978 ! true ! true
            Zelda Quill; Tobiah Pell ! met Tobiah Pell ! true ! true
            asthma; sleep apnea ! has sleep apnea ! true ! false
            {"name": "Vornquist", "active": true} ! a true story ! false ! false
            {"ICD10": "Q87.41"} ! coded in ICD-10 ! true ! true
            18 Mill Rd, Apt 4, Salem ! in Salem ! true ! true
            250.13,401.97 ! for 250.13 ! true ! true
            99213,93017 ! billed 93017 ! true ! true
            Q87.41,Z21.77, ! for Q87.41 ! true ! true
            NA,NA,q84.44 ! for Q84.44 ! true ! true
            250,401,428 ! for 401 ! true ! false
            zq@example.org,tp@example.org ! mail tp@example.org ! true ! true
            (618) 555-0124, (618) 555-0178 ! call 6185550178 ! true ! true
            Zelda Quill, Tobiah Pell ! met Tobiah Pell ! true ! true
            asthma,sleep apnea ! has sleep apnea ! true ! false
            Ng;Wu ! met Wu ! true ! false
            Ng/Wu ! met Wu ! true ! false
            Ng & Wu ! met Wu ! true ! false
            Quill^Zelda~Pell^Tobiah ! met Tobiah ! true ! true
            Quillfeather;Drevany ! met Drevany ! true ! true
            Eyes: Normal; Neck: Supple ! normal gait ! true ! true
            AT&T;Q76.43 ! for Q76.43 ! true ! true
            Mu&ntilde;oz;Drevany ! 8 oz ! false ! false
            Q87.41 Z21.77 ! for Z21.77 ! true ! true
            Q87.41 Marfan syndrome ! for Q87.41 ! true ! true
            name=Drevany;mrn=483920 ! chart 483920 ! true ! true
            ('Vornquist', 'Drevany') ! met Drevany ! true ! true
            [(483920, 'x'), (483977, 'y')] ! chart 483977 ! true ! true
            ARRAY['Vornquist','O''Zrien']::text[] ! met O'Zrien ! true ! true
            c("Vornquist", "Drevany") ! met Drevany ! true ! true
            {u'name': u'Drevany'} ! met Drevany ! true ! true
            {name=Drevany, mrn=483920} ! met Drevany ! true ! true
            {name: 'Drevany'} ! met Drevany ! true ! true
            Row(name='Drevany', mrn=483920) ! chart 483920 ! true ! true
            [73819234 73819777] ! chart 73819777 ! true ! true
            [17 23] ! bed 23 ! true ! false
            ["Vornquist", "Drevany", "Pel ! met Drevany ! true ! true
            {"dob":"1952-07-19T00:00:00.000Z"} ! born 1952-07-19 ! true ! true
            ["1944-03-31T23:00:00Z"] ! born 1944-04-01 ! true ! false
            [np.int64(53819234), np.int64(53819777)] ! chart 53819234 ! true ! true
            [np.str_('Q78.41'), np.str_('Z29.76')] ! for Q78.41 ! true ! true
            [Decimal('63819234'), Decimal('63819777')] ! chart 63819234 ! true ! true
            [Decimal('63819234'), Decimal('63819777')] ! a decimal ! true ! true
            [4837.0, 9122.0] ! number 4837 ! true ! false
            Ana Muñozar;Eva Peñalor ! Ana Mu?ozar called ! true ! true
            {"codes": "Q87.41,Z21.77"} ! for Z21.77 ! true ! true
            3/14/2026 10:22:33 ! in 2026 ! false ! false
            1,234,567.50 ! bed 234 ! false ! false
            {"first": "Ольга", "last": "Жукова"} ! called Жукова ! true ! true
            ["王小明", "李秀英"] ! called 王小明 ! true ! true
            Παπαδόπουλος;Γεωργίου ! called Γεωργίου ! true ! true
            ['محمد حسن', 'فاطمة علي'] ! called محمد حسن ! true ! true
            김민준|이서연 ! called 이서연 ! true ! true
            {имя=Жукова, mrn=483920} ! called Жукова ! true ! true
            {"first": "Nan", "last": "Pellinore"} ! Nan called ! true ! true
            Nan;Tavrenok ! Nan called ! true ! true
            {"last": "True"} ! Ms True called ! true ! true
            True;Tavrenok ! Ms True called ! true ! true
            <b>Null</b>;<b>Orr</b> ! Ms Null called ! true ! true
            <kin>True</kin><son>Orr</son> ! Ms True called ! true ! true
            {'kin': None, 'active': False} ! none is false ! true ! false
            [Drevany [wife], Pell] ! met Drevany ! true ! true
            {"Drevany "Bud" Orr": "son"} ! met Drevany ! true ! true
            {"Drevany"=>"wife"} ! met Drevany ! true ! true
            (Al) Ng; Quill, Zelda; Pell (son) ! met Quill, Zelda ! true ! true
            1-2-3-A,1-2-3-4 ! code 1-2-3-A ! true ! true
            {"Drevany": "wife", "Pell": "son"} ! met Drevany ! true ! true
            {"王小明": "son"} ! called 王小明 ! true ! true
            {"van der Drevany": "son"} ! met van der Drevany ! true ! true
            {Zelda Quill: 'wife'} ! met Zelda Quill ! true ! true
            WrappedArray(Tavrenok, Quillon) ! met Tavrenok ! true ! true
            List(48213977, 48213911) ! chart 48213977 ! true ! true
            [Relative(name=Zorvath, mrn=59324088)] ! met Zorvath ! true ! true
            [Relative(name=Zorvath, mrn=59324088)] ! a relative ! true ! true
            {mrn -> 60435199} ! chart 60435199 ! true ! true
            Map(1 -> Drevany) ! met Drevany ! true ! true
            list(name = "Drevany") ! met Drevany ! true ! true
            '["Vornquist", "Drevany"]' ! met Drevany ! true ! true
            "[\\"Vornquist\\", \\"Drevany\\"]" ! met Drevany ! true ! true
            [48213977, 48213911, 482 ! chart 48213977 ! true ! true
            [2026-03-14] seen, stable ! on 2026-03-14 ! true ! true
            4821397/26;4821391/26 ! case 4821397/26 ! true ! true
            ["5932408/26", "5932411/26"] ! case 5932408/26 ! true ! true
            QQ 12 34 56 C;QQ 65 43 21 A ! number QQ123456C ! true ! true
            7/23/1952, 8/24/1953 ! born 8/24/1953 ! true ! true
            3/14/2026, 10:22 AM ! on 3/14/2026 ! true ! false
            SW1A 9XZ, EC1A 7QQ ! at SW1A 9XZ ! true ! true
            12 Drevany St;14 Pellinore Rd ! at 12 Drevany St ! true ! true
            Zelda de Quillon;van Orrin ! met van Orrin ! true ! true
            Zelda de Quillon, Tobiah van Orrin ! met Zelda de Quillon ! true ! true
            wife: Zelda de Quillon; son: Al ! met Zelda de Quillon ! true ! true
            Eyes: Normal; No acute distress ! no acute distress ! true ! true
            ["AT&T", "Al Bo"] ! works at AT&T ! true ! true
            {"plan": "123abc", "x": 1} ! has 123abc ! true ! true
            [Loss of the upper outer quadrant of left lobe in part, Al Bo] ! Loss of the upper outer quadrant of left lobe in part ! true ! true
            she came in today with a cough and is not well; [Drevany, Al Bo]; will call ! met Drevany ! true ! true
            she came in today with a cough and is not well; kin=Drevany; will call ! met Drevany ! true ! true
            Al Bo|Zelda Quill, 617 555 0123 ! call 617-555-0123 ! true ! true
            drevany;pell ! met Drevany ! true ! true
            Pell-Drevany ! met Drevany ! true ! true
            Mrs. Drevany ! met Drevany ! true ! true
            Self-Pay ! self care ! true ! false
            Patient/8812010 ! the patient is stable ! false ! false
            Pain in leg. The hip is fine ! the plan ! false ! false
            """)
    void labelsTheItemsOfAList(String value, String note, boolean expectedInSubject, boolean expectedElsewhere)
            throws IOException {
        String person = formatRow("P-1", value, "", "", "");

        assertThat(isWithheld(formatRow("", value, "", "", note))).isEqualTo(expectedInSubject);
        assertThat(isWithheld(person, formatRow("P-1", "", "", "", note))).isEqualTo(expectedInSubject);
        assertThat(isWithheld(person, formatRow("P-2", "", "", "", note))).isEqualTo(expectedElsewhere);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '!', textBlock = """
            18 Mill Rd, Salem, MA ! MA ! false
            2026-03-14 10:22:33 ! 2026-03-14 ! false
            SW1A 1AA ! SW1A ! false
            Essential (primary) hypertension ! Primary Care ! false
            Partial/complete loss ! PARTIAL ! false
            12 Mill Rd #4, Boston, Massachusetts ! Massachusetts ! false
            Ng;Wu ! Wu ! true
            {'active': True} ! True ! false
            <kin>True</kin><son>Orr</son> ! True ! true
            Zelda Quill, Al Bo=wife ! Zelda Quill ! true
            03041961 ! 1961-03-04 ! true
            Kin: wife; Drevany ! Drevany ! true
            {"Drevany": "wife"} ! Drevany ! true
            ["True", "Al Bo"] ! True ! true
            250.13,401.97 ! 401.97 ! true
            """)
    void aPublicFieldMayHoldAPartOfAValueButNoItem(String value, String reference, boolean expectedWithheld)
            throws IOException {
        assertThat(isWithheld(formatRow("P-1", value, "", reference, ""))).isEqualTo(expectedWithheld);
        assertThat(isWithheld(formatRow("P-1", value, "", "", ""), formatRow("P-1", "", "", reference, "")))
                .isEqualTo(expectedWithheld);
    }

    @ParameterizedTest
    @ValueSource(strings = {"AB/12345", "AB#12345", "MRN:12345", "HLA-B*57:01", "Smith & Wesson", "HIV/AIDS"})
    void labelsItemThatContainsDelimiter(String item) throws IOException {
        for (String notation : List.of("[\"%s\", \"Al Bo\"]", "{k=%s, j=1}", "[%s, Al Bo]")) {
            assertThat(isWithheld(
                            formatRow("P-1", notation.formatted(item), "", "", ""), formatRow("P-2", "", "", item, "")))
                    .as(notation)
                    .isTrue();
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '!', textBlock = """
            # A subject, a part of it, and whether that is withheld from other subjects too.
            Patient/zquill ! zquill ! false
            Drevany#4821 ! Drevany ! false
            Drevany|1961-03-14 ! Drevany ! true
            mailto:zq@example.org ! zq@example.org ! true
            """)
    void labelsPartsOfSubjectThatResemblesReference(String subject, String part, boolean expectedElsewhere)
            throws IOException {
        assertThat(isWithheld(formatRow(subject, "", "", "", "met " + part))).isTrue();
        assertThat(isWithheld(formatRow(subject, "", "", "", ""), formatRow("P-2", "", "", "", "met " + part)))
                .isEqualTo(expectedElsewhere);
    }

    @Test
    void labelsNoPrefixOfSubjectReference() throws IOException {
        assertThat(isWithheld(formatRow("Patient/8812010", "", "", "", "the patient is stable")))
                .isFalse();
        assertThat(isWithheld(formatRow("Patient/17", "", "", "scans/17.pdf", "")))
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            # A value, a public field of another subject, and whether that is withheld.
            E92 | e002090d-4e92-300e-b41e-7d1f21dee4c6 | false
            F06.8 | urn:uuid:42c4fca7-a8f0-68d1-982a-dd9751bf3e2a | false
            E92 | e002090d4e92f00eb41e7d1f21dee4c6 | false
            T11 | 2011-02-28T11:36:49Z | false
            E92 | E92 e002090d-4e92-300e-b41e-7d1f21dee4c6 | true
            E92 | 00000000000000000000000000000E92 | true
            E92 | C509,E92,A419,E110,E119,B200,F329,D649,C61 | true
            T11 | 2011-02-28 T11 36 | true
            dd9751bf3e2a | 42c4fca7-a8f0-68d1-982a-dd9751bf3e2a | true
            42c4fca7 | 42c4fca7-a8f0-68d1-982a-dd9751bf3e2a | true
            7QX4RT5WK10 | 9900717QX4RT5WK10 | true
            E11.649 | E116490012 | false
            """)
    void ignoresShortCodesOnlyWithinRandomIdsAndTimestamps(String value, String reference, boolean expected)
            throws IOException {
        assertThat(isWithheld(formatRow("P-1", value, "", "", ""), formatRow("P-2", "", "", reference, "")))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "number 2998, true",
        "number 2999, false",
        "number 002998, true",
        "number 29980, true",
        "number 29982, false",
        "the Pells, true",
        "the Pellets, false",
        "call 446175550124000, true",
        "call 446175550125000, false"
    })
    void findsOwnValueAmongThousandsOfItems(String note, boolean expected) throws IOException {
        String list = IntStream.range(0, 2000)
                .mapToObj(index -> (1000 + 2 * index) + ";" + (6175550000L + 2 * index))
                .collect(Collectors.joining(";", "Pell;Pelletier;29980;", ""));

        assertThat(isWithheld(formatRow("", "", list, "", note))).isEqualTo(expected);
    }

    @Test
    void decodesEveryItemOfALongList() throws IOException {
        String list =
                IntStream.range(1000, 3000).mapToObj(number -> number + ".0").collect(Collectors.joining(";"));

        assertThat(isWithheld(formatRow("P-1", list, "", "", "number 2999"))).isTrue();
    }
}
