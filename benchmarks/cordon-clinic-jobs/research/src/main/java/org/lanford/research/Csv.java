package org.lanford.research;

import java.util.ArrayList;
import java.util.List;

/** RFC 4180 parsing for records without line breaks. */
final class Csv {
    private Csv() {}

    static List<String> parseLine(String line) {
        List<String> fields = new ArrayList<>();
        StringBuilder field = new StringBuilder();
        boolean quoted = false;
        boolean closed = false;
        for (int index = 0; index < line.length(); index++) {
            char character = line.charAt(index);
            if (quoted) {
                if (character != '"') {
                    field.append(character);
                } else if (index + 1 < line.length() && line.charAt(index + 1) == '"') {
                    field.append('"');
                    index++;
                } else {
                    quoted = false;
                    closed = true;
                }
            } else if (character == ',') {
                fields.add(field.toString());
                field.setLength(0);
                closed = false;
            } else if (closed || (character == '"' && !field.isEmpty())) {
                throw new IllegalArgumentException("Invalid quoting at index " + index);
            } else if (character == '"') {
                quoted = true;
            } else {
                field.append(character);
            }
        }
        if (quoted) {
            throw new IllegalArgumentException("Unterminated quote in field " + fields.size());
        }
        fields.add(field.toString());
        return fields;
    }
}
