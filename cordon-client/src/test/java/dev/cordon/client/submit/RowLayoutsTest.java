package dev.cordon.client.submit;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.hadoop.conf.Configuration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RowLayoutsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            mapreduce.job.inputformat.class | dev.cordon.api.RowInputFormat | true
            mapreduce.job.inputformat.class | org.example.FilteredRows | true
            mapreduce.job.inputformat.class | org.apache.hadoop.mapreduce.lib.input.TextInputFormat | false
            mapreduce.input.multipleinputs.dir.formats | /a;org.apache.hadoop.mapred.TextInputFormat,/b;org.example.Rows | true
            mapreduce.input.multipleinputs.dir.formats | /a;org.apache.hadoop.mapred.TextInputFormat | false
            """)
    void everyFormatButHadoopsGetsTheIngestedLayouts(String setting, String value, boolean expected) {
        Configuration job = new Configuration(false);
        job.set(setting, value);

        assertThat(RowLayouts.mayReadRows(job)).isEqualTo(expected);
    }
}
