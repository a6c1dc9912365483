package dev.cordon.bench.clinic;

import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A table of the export, and its policy. In a column list, {@code !} marks a sensitive column and {@code ?} free text. */
public enum ClinicTable {
    PATIENTS(
            "!patient_id !first_name !last_name !birth_date sex race language !ssn !address !city state !zip !phone"
                    + " primary_facility_id payer registered_date !death_date",
            "common_values: [birth_date, death_date, zip]\n"),
    ENCOUNTERS("!encounter_id !patient_id facility_id department encounter_type admit_time discharge_time provider_id"
            + " age_years acuity !primary_diagnosis_code disposition payer systolic_bp diastolic_bp heart_rate"
            + " respiratory_rate temperature_c bmi total_charge ?comment"),
    DIAGNOSES("!encounter_id !patient_id facility_id diagnosis_date sequence !icd10_code !description diagnosis_type"
            + " present_on_admission provider_id"),
    MEDICATIONS("!order_id !encounter_id !patient_id facility_id ordered_at drug drug_class dose unit route"
            + " doses_per_day days_supply refills generic cost prescriber_id ?instructions"),
    LAB_RESULTS("!result_id !encounter_id !patient_id facility_id collected_at resulted_at test_code test_name value"
            + " unit reference_low reference_high abnormal_flag priority status ?comment"),
    CLAIMS("!claim_id !encounter_id !patient_id !member_id facility_id provider_id payer service_date submitted_date"
            + " paid_date procedure_code !diagnosis_code units billed_amount allowed_amount paid_amount patient_amount"
            + " status denial_code ?remark"),
    NOTES("!note_id !encounter_id !patient_id facility_id author_id note_time note_type ?text"),
    FACILITIES("facility_id facility_name region facility_type bed_count"),
    PROCEDURES("procedure_code category work_rvu standard_fee");

    private final List<String> markedColumns;
    private final String policyOptions;

    ClinicTable(String markedColumns) {
        this(markedColumns, "");
    }

    ClinicTable(String markedColumns, String policyOptions) {
        this.markedColumns = List.of(markedColumns.split(" "));
        this.policyOptions = policyOptions;
    }

    public String getName() {
        return name().toLowerCase(Locale.ROOT);
    }

    List<String> listColumns() {
        return markedColumns.stream().map(ClinicTable::removeMark).toList();
    }

    public boolean isSensitive(String column) {
        return markedColumns.contains("!" + column);
    }

    boolean hasPatients() {
        return isSensitive("patient_id");
    }

    String formatPolicy() {
        return Stream.concat(
                        Stream.of("format: " + (this == MEDICATIONS ? "jsonl" : "csv"), "columns:"),
                        markedColumns.stream()
                                .map(column -> "  " + removeMark(column) + ": "
                                        + (column.startsWith("!")
                                                ? "sensitive"
                                                : column.startsWith("?") ? "scan" : "public")))
                .collect(Collectors.joining(
                        "\n", "", "\n" + (hasPatients() ? "subject: patient_id\n" : "") + policyOptions));
    }

    private static String removeMark(String column) {
        return column.replaceFirst("^[!?]", "");
    }
}
