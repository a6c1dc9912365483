package org.lanford.finance;

/** Column indexes of the encounters export. */
public final class Encounters {
    public static final int ENCOUNTER_ID = 0;
    public static final int PATIENT_ID = 1;
    public static final int FACILITY_ID = 2;
    public static final int DEPARTMENT = 3;
    public static final int TYPE = 4;
    public static final int ADMIT_TIME = 5;
    public static final int DISCHARGE_TIME = 6;
    public static final int DIAGNOSIS_CODE = 10;
    public static final int DISPOSITION = 11;
    public static final int PAYER = 12;
    public static final int TOTAL_CHARGE = 19;
    public static final int FIELD_COUNT = 21;

    private Encounters() {}

    public static int getDimensionIndex(String dimension) {
        switch (dimension) {
            case "payer":
                return PAYER;
            case "facility":
                return FACILITY_ID;
            case "department":
                return DEPARTMENT;
            case "diagnosis":
                return DIAGNOSIS_CODE;
            default:
                throw new IllegalArgumentException("Unknown encounter dimension: " + dimension);
        }
    }
}
