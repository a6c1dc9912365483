package org.lanford.quality;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.time.LocalDateTime;

/** A row of medications. An absent days_supply is treated as one day. */
public record MedicationOrder(
        String encounterId,
        String patientId,
        String facilityId,
        LocalDateTime orderedAt,
        String drug,
        String drugClass,
        double dose,
        String unit,
        String route,
        int dosesPerDay,
        int daysSupply,
        String prescriberId) {
    private static final ObjectMapper JSON = new ObjectMapper();

    public static MedicationOrder parse(String line) throws IOException {
        JsonNode node = JSON.readTree(line);
        return new MedicationOrder(
                node.required("encounter_id").asText(),
                node.required("patient_id").asText(),
                node.required("facility_id").asText(),
                LocalDateTime.parse(node.required("ordered_at").asText()),
                node.required("drug").asText(),
                node.required("drug_class").asText(),
                node.required("dose").asDouble(),
                node.required("unit").asText(),
                node.required("route").asText(),
                node.required("doses_per_day").asInt(),
                node.path("days_supply").asInt(1),
                node.required("prescriber_id").asText());
    }
}
