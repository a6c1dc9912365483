package dev.cordon.ingest.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;

/** One record whose fields are given texts. */
final class TextFields extends LineParser {
    TextFields(List<String> texts) {
        super(String.join(";", texts).getBytes(UTF_8), 0, 0, UTF_8);
        int start = 0;
        for (String text : texts) {
            int end = start + text.getBytes(UTF_8).length;
            addField(start, end);
            start = end + 1;
        }
    }
}
