package org.lanford.research;

import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses flat JSON objects. Null members are omitted; escape sequences are retained. */
final class Json {
    private static final Pattern MEMBER =
            Pattern.compile("\\G\\s*\"(\\w+)\"\\s*:\\s*(?:\"((?:[^\"\\\\]++|\\\\.)*+)\"|([-+.\\w]+))\\s*([,}])");

    private Json() {}

    static Map<String, String> parseObject(String line) {
        if (line.startsWith("{")) {
            Map<String, String> members = new HashMap<>();
            Matcher matcher = MEMBER.matcher(line.substring(1));
            while (matcher.find()) {
                if (matcher.group(2) != null) {
                    members.put(matcher.group(1), matcher.group(2));
                } else if (!matcher.group(3).equals("null")) {
                    members.put(matcher.group(1), matcher.group(3));
                }
                if (matcher.group(4).equals("}")) {
                    return members;
                }
            }
        }
        throw new IllegalArgumentException("line is not a complete JSON object");
    }
}
