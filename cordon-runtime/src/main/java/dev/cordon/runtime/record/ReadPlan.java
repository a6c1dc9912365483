package dev.cordon.runtime.record;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import org.jspecify.annotations.Nullable;

/**
 * What a record reader gives a mapper for the rows of one table. Plans travel in settings, by the input format and the
 * number of columns, which is all that a sanitized block says of its table.
 */
public record ReadPlan(ReadNode root, @Nullable RowFilter filter) {
    /** These settings hold every name, and never leave the trusted pool. */
    public static final String SETTING_PREFIX = "cordon.read-plan.";

    /** These hold only the members that the sent code reads. */
    public static final String SANITIZED_SETTING_PREFIX = "cordon.sanitized.read-plan.";

    private static final ObjectMapper JSON =
            new ObjectMapper().setDefaultPropertyInclusion(JsonInclude.Include.NON_NULL);

    /** The part of a setting's name that follows its prefix. */
    public static String getSettingSuffix(String inputFormat, int columnCount) {
        return inputFormat + "." + columnCount;
    }

    public static ReadPlan parseJson(String json) {
        try {
            return JSON.readValue(json, ReadPlan.class);
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException("The read plan is invalid", e);
        }
    }

    /** The result has no '$', at which Hadoop would expand a variable. */
    public String toJson() {
        return JSON.valueToTree(this).toString().replace("$", "\\u0024");
    }
}
