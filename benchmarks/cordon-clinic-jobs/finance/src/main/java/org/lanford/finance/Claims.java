package org.lanford.finance;

/** Column indexes of the claims export. */
public final class Claims {
    public static final int CLAIM_ID = 0;
    public static final int ENCOUNTER_ID = 1;
    public static final int PATIENT_ID = 2;
    public static final int MEMBER_ID = 3;
    public static final int FACILITY_ID = 4;
    public static final int PROVIDER_ID = 5;
    public static final int PAYER = 6;
    public static final int SERVICE_DATE = 7;
    public static final int SUBMITTED_DATE = 8;
    public static final int PAID_DATE = 9;
    public static final int PROCEDURE_CODE = 10;
    public static final int DIAGNOSIS_CODE = 11;
    public static final int UNITS = 12;
    public static final int BILLED = 13;
    public static final int ALLOWED = 14;
    public static final int PAID = 15;
    public static final int PATIENT_AMOUNT = 16;
    public static final int STATUS = 17;
    public static final int DENIAL_CODE = 18;
    public static final int REMARK = 19;
    public static final int FIELD_COUNT = 20;

    private Claims() {}

    public static int getDimensionIndex(String dimension) {
        switch (dimension) {
            case "payer":
                return PAYER;
            case "facility":
                return FACILITY_ID;
            case "provider":
                return PROVIDER_ID;
            case "patient":
                return PATIENT_ID;
            case "procedure":
                return PROCEDURE_CODE;
            case "diagnosis":
                return DIAGNOSIS_CODE;
            default:
                throw new IllegalArgumentException("Unknown claim dimension: " + dimension);
        }
    }
}
