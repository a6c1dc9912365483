package org.lanford.quality;

import java.time.YearMonth;

/** Grouping dimensions, selected by quality.group.by. Each table supports a subset. */
public enum Dimension {
    FACILITY,
    DEPARTMENT,
    PROVIDER,
    MONTH,
    DIAGNOSIS,
    PAYER,
    TEST,
    DRUG,
    NOTE_TYPE;

    public String getKey(Encounter encounter) {
        return switch (this) {
            case FACILITY -> encounter.facilityId();
            case DEPARTMENT -> encounter.department();
            case PROVIDER -> encounter.providerId();
            case MONTH -> YearMonth.from(encounter.admitTime()).toString();
            case DIAGNOSIS -> encounter.diagnosisCode();
            case PAYER -> encounter.payer();
            default -> throw createUnsupportedError("encounters");
        };
    }

    public String getKey(LabResult result) {
        return switch (this) {
            case FACILITY -> result.facilityId();
            case MONTH -> YearMonth.from(result.collectedAt()).toString();
            case TEST -> result.testCode();
            default -> throw createUnsupportedError("lab_results");
        };
    }

    public String getKey(MedicationOrder order) {
        return switch (this) {
            case FACILITY -> order.facilityId();
            case PROVIDER -> order.prescriberId();
            case MONTH -> YearMonth.from(order.orderedAt()).toString();
            case DRUG -> order.drug();
            default -> throw createUnsupportedError("medications");
        };
    }

    public String getKey(Diagnosis diagnosis) {
        return switch (this) {
            case FACILITY -> diagnosis.facilityId();
            case PROVIDER -> diagnosis.providerId();
            case MONTH -> YearMonth.from(diagnosis.date()).toString();
            default -> throw createUnsupportedError("diagnoses");
        };
    }

    public String getKey(Note note) {
        return switch (this) {
            case FACILITY -> note.facilityId();
            case PROVIDER -> note.authorId();
            case NOTE_TYPE -> note.type();
            default -> throw createUnsupportedError("notes");
        };
    }

    private IllegalStateException createUnsupportedError(String table) {
        return new IllegalStateException("quality.group.by=" + this + " is not supported for " + table);
    }
}
