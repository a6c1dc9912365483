package org.lanford.research;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Column layouts of the exported tables. */
enum Table {
    PATIENTS("patient_id first_name last_name birth_date sex race language ssn address city state zip phone "
            + "primary_facility_id payer registered_date death_date"),
    ENCOUNTERS("encounter_id patient_id facility_id department encounter_type admit_time discharge_time "
            + "provider_id age_years acuity primary_diagnosis_code disposition payer systolic_bp diastolic_bp "
            + "heart_rate respiratory_rate temperature_c bmi total_charge comment"),
    DIAGNOSES("encounter_id patient_id facility_id diagnosis_date sequence icd10_code description "
            + "diagnosis_type present_on_admission provider_id"),
    MEDICATIONS("order_id encounter_id patient_id facility_id ordered_at drug drug_class dose unit route "
            + "doses_per_day days_supply refills generic cost prescriber_id instructions"),
    LAB_RESULTS("result_id encounter_id patient_id facility_id collected_at resulted_at test_code test_name "
            + "value unit reference_low reference_high abnormal_flag priority status comment"),
    CLAIMS("claim_id encounter_id patient_id member_id facility_id provider_id payer service_date "
            + "submitted_date paid_date procedure_code diagnosis_code units billed_amount allowed_amount "
            + "paid_amount patient_amount status denial_code remark"),
    NOTES("note_id encounter_id patient_id facility_id author_id note_time note_type text");

    private final List<String> columns;
    private final Map<String, Integer> indexes;

    Table(String header) {
        columns = List.of(header.split(" "));
        indexes = columns.stream().collect(Collectors.toMap(column -> column, columns::indexOf));
    }

    int getIndex(String column) {
        Integer index = indexes.get(column);
        if (index == null) {
            throw new IllegalStateException("Table " + this + " has no column " + column);
        }
        return index;
    }

    Row parseRow(String line) {
        if (this == MEDICATIONS) {
            Map<String, String> members = Json.parseObject(line);
            return new Row(
                    this,
                    columns.stream()
                            .map(column -> members.getOrDefault(column, ""))
                            .toList());
        }
        List<String> fields = Csv.parseLine(line);
        if (fields.size() != columns.size()) {
            throw new IllegalArgumentException("Expected " + columns.size() + " fields, found " + fields.size());
        }
        return new Row(this, fields);
    }
}
