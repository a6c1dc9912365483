package dev.cordon.runtime.symbolic;

import dev.cordon.runtime.symbolic.term.JsonTokens;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;

/** Formats made-up lines for a job's parser. {@code names} are those of the columns by their indexes, in ascending order. */
record LineFormat(boolean isJson, String delimiter, Map<Integer, String> names) {
    /** A line of JSON lacks each member whose field is no literal. */
    String formatLine(IntFunction<String> fields) {
        if (!isJson) {
            return names.keySet().stream().map(fields::apply).collect(Collectors.joining(delimiter));
        }
        Map<String, String> tokens = new LinkedHashMap<>();
        names.forEach((index, name) -> {
            String token = fields.apply(index);
            tokens.put(name, JsonTokens.isLiteral(token) ? token : "");
        });
        return JsonTokens.formatObject(tokens);
    }

    String quoteForJson(String value) {
        return isJson ? '"' + value + '"' : value;
    }
}
