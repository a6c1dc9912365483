package org.lanford.reports;

/** Column indexes of the encounter extract. Wider extracts append their columns after the note. */
public final class Columns {
    public static final int PATIENT_ID = 0;
    public static final int ENCOUNTER_ID = 1;
    public static final int ACCOUNT_ID = 2;
    public static final int SERVICE_DATE = 3;
    public static final int FACILITY = 4;
    public static final int DEPARTMENT = 5;
    public static final int PROVIDER_ID = 6;
    public static final int PAYER = 7;
    public static final int ENCOUNTER_TYPE = 8;
    public static final int ADMISSION_SOURCE = 9;
    public static final int DIAGNOSIS_CODE = 10;
    public static final int PROCEDURE_CODE = 11;
    public static final int DRUG_CLASS = 12;
    public static final int AGE = 13;
    public static final int SEX = 14;
    public static final int REGION = 15;
    public static final int LENGTH_OF_STAY = 16;
    public static final int WAIT_MINUTES = 17;
    public static final int CHARGE = 18;
    public static final int PAID = 19;
    public static final int COPAY = 20;
    public static final int CLAIM_STATUS = 21;
    public static final int NOTE = 22;

    private Columns() {}
}
