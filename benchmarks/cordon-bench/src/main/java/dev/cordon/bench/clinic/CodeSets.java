package dev.cordon.bench.clinic;

import java.util.List;
import java.util.stream.Stream;

/** The public codes and stock phrases of the export, with their frequencies. */
final class CodeSets {
    static final int FACILITY_COUNT = 200;
    static final int PROCEDURE_COUNT = 400;

    record Drug(String name, String drugClass, double dose, String unit, String route) {}

    record LabTest(String code, String name, String unit, String low, String high, int scale) {}

    static final Distribution<String> FACILITIES = Distribution.ofZipf(FACILITY_COUNT, CodeSets::formatFacility);
    static final Distribution<String> PROVIDERS = Distribution.ofZipf(5000, rank -> formatId("P", rank * 7L % 5000, 5));
    static final Distribution<String> PROCEDURES =
            Distribution.ofZipf(PROCEDURE_COUNT, rank -> Integer.toString(99_000 + (213 + rank) % PROCEDURE_COUNT));
    static final Distribution<String> RACES =
            Distribution.parse("White=58|Black or African American=15|Asian=7|Other=8|Declined=4|=8");
    static final Distribution<String> LANGUAGES =
            Distribution.parse("English=82|Spanish=11|Polish=3|Mandarin=2|Arabic=1|Tagalog=1");
    static final Distribution<String> STATES = Distribution.parse("IL=86|IN=7|WI=5|IA=2");
    static final Distribution<String> STREET_TYPES = Distribution.parse("St=4|Ave=3|Rd=2|Ln=1|Dr=1");
    static final Distribution<String> PAYERS = Distribution.parse(
            "Medicare=33|Medicaid=18|Blue Cross=18|Aetna=9|United Healthcare, Inc.=11|Cigna=6|Self-pay=5");
    static final Distribution<String> DEPARTMENTS = Distribution.parse("Primary Care=28|Cardiology=10|Orthopedics=8"
            + "|General Medicine=9|Pediatrics=6|Oncology=6|Obstetrics=5|Surgery=6|Neurology=4|Psychiatry=4"
            + "|Ear, Nose and Throat=3|Pulmonology=3|Nephrology=2|Endocrinology=3");
    static final Distribution<String> ENCOUNTER_TYPES =
            Distribution.parse("OUTPATIENT=56|EMERGENCY=17|INPATIENT=13|OBSERVATION=4|TELEHEALTH=10");
    static final Distribution<String> DISPOSITIONS =
            Distribution.parse("HOME=66|HOME_HEALTH=12|SNF=10|TRANSFER=4|AMA=2|EXPIRED=2|=4");
    static final Distribution<String> DIAGNOSIS_TYPES = Distribution.parse("FINAL=75|WORKING=15|ADMITTING=10");
    static final Distribution<String> PRESENT_ON_ADMISSION = Distribution.parse("Y=40|N=6|U=2|=52");
    static final Distribution<String> LAB_STATUSES =
            Distribution.parse("FINAL=93|PRELIMINARY=4|CORRECTED=2|CANCELLED=1");
    static final Distribution<String> CLAIM_STATUSES = Distribution.parse("PAID=68|PARTIAL=11|DENIED=10|PENDING=11");
    static final Distribution<String> DENIAL_CODES =
            Distribution.parse("CO-16=30|CO-50=22|CO-97=18|CO-18=12|CO-29=8|PR-204=10");
    static final Distribution<String> NOTE_TYPES =
            Distribution.parse("PROGRESS=50|DISCHARGE=14|CONSULT=12|ED=14|HISTORY_PHYSICAL=10");

    // In a phrase, @ stands for the patient's name.
    static final Distribution<String> ENCOUNTER_COMMENTS = Distribution.parse(
            "=55|Patient stable, discharged home=12"
                    + "|Follow up in 2 weeks=10|Routine visit=9|Interpreter requested=3|Left without being seen=1"
                    + "|Arrived by ambulance=4|Fall risk, bed alarm on=2|States \"feeling better\"=1|Spoke with @ about results=3");
    static final Distribution<String> INSTRUCTIONS = Distribution.parse("=35|Take with food=20|Take at bedtime=12"
            + "|As needed for pain, do not drive=10|Take as directed=20|Counseled @ on side effects=2|Label \"PRN\"=1");
    static final Distribution<String> LAB_COMMENTS = Distribution.parse(
            "=85|Verified by repeat analysis=6"
                    + "|Fasting specimen=5|Critical value called, read back=2|Slightly hemolyzed=1.5|Redraw requested for @=0.5");
    static final Distribution<String> CLAIM_REMARKS = Distribution.parse("=70|Prior authorization on file=12"
            + "|Corrected claim, resubmitted=6|Secondary payer billed=7|Records requested=4|Statement mailed to @=1");

    static final Distribution<Drug> DRUGS = Distribution.ofZipf(splitRows("""
                    acetaminophen;OTHER;500;mg;PO|lisinopril;ANTIHYPERTENSIVE;10;mg;PO|atorvastatin;STATIN;20;mg;PO
                    metformin;ANTIDIABETIC;500;mg;PO|oxycodone;OPIOID;5;mg;PO|amoxicillin;ANTIBIOTIC;500;mg;PO
                    amlodipine;ANTIHYPERTENSIVE;5;mg;PO|omeprazole;OTHER;20;mg;PO|hydrocodone;OPIOID;5;mg;PO
                    ceftriaxone;ANTIBIOTIC;1000;mg;IV|metoprolol;ANTIHYPERTENSIVE;25;mg;PO|albuterol;OTHER;90;mcg;INH
                    heparin;ANTICOAGULANT;5000;units;SC|ibuprofen;OTHER;400;mg;PO|morphine;OPIOID;2;mg;IV
                    azithromycin;ANTIBIOTIC;250;mg;PO|lorazepam;BENZODIAZEPINE;0.5;mg;IM|sertraline;OTHER;50;mg;PO
                    insulin glargine;ANTIDIABETIC;10;units;SC|losartan;ANTIHYPERTENSIVE;50;mg;PO
                    vancomycin;ANTIBIOTIC;1000;mg;IV|apixaban;ANTICOAGULANT;2.5;mg;PO|tramadol;OPIOID;50;mg;PO
                    prednisone;OTHER;10;mg;PO|simvastatin;STATIN;20;mg;PO|warfarin;ANTICOAGULANT;2.5;mg;PO
                    ciprofloxacin;ANTIBIOTIC;250;mg;PO|alprazolam;BENZODIAZEPINE;0.25;mg;PO
                    glipizide;ANTIDIABETIC;5;mg;PO|fentanyl;OPIOID;25;mcg;IV""")
            .map(row -> new Drug(row[0], row[1], Double.parseDouble(row[2]), row[3], row[4]))
            .toList());

    static final Distribution<LabTest> LAB_TESTS = Distribution.ofZipf(splitRows("""
                    GLU;Glucose;mg/dL;70;99;0|CREAT;Creatinine, serum;mg/dL;0.6;1.3;2|K;Potassium;mmol/L;3.5;5.1;1
                    NA;Sodium;mmol/L;135;145;0|HGB;Hemoglobin;g/dL;12.0;17.5;1|WBC;Leukocyte count;K/uL;4.0;11.0;1
                    PLT;Platelet count;K/uL;150;400;0|BUN;Urea nitrogen;mg/dL;7;20;0|A1C;Hemoglobin A1c;%;4.0;5.6;1
                    LDL;Cholesterol, LDL;mg/dL;50;129;0|HDL;Cholesterol, HDL;mg/dL;40;90;0
                    ALT;Alanine aminotransferase;U/L;7;56;0|TSH;Thyrotropin;mIU/L;0.4;4.5;2
                    BILI;Bilirubin, total;mg/dL;0.1;1.2;1|INR;Prothrombin time INR;ratio;0.8;1.2;1
                    LACT;Lactate;mmol/L;0.5;2.0;1|TROP;Troponin I;ng/mL;0.00;0.04;2""")
            .map(row -> new LabTest(row[0], row[1], row[2], row[3], row[4], Integer.parseInt(row[5])))
            .toList());

    static final List<String> REGIONS = List.of("North", "South", "East", "West", "Central");
    static final List<String> PROCEDURE_CATEGORIES =
            List.of("Evaluation", "Imaging", "Surgery", "Laboratory", "Therapy", "Anesthesia");

    private CodeSets() {}

    static String formatFacility(int index) {
        return formatId("F", index, 3);
    }

    static String formatId(String prefix, long number, int digitCount) {
        String digits = Long.toString(number);
        return prefix + "0".repeat(Math.max(0, digitCount - digits.length())) + digits;
    }

    private static Stream<String[]> splitRows(String rows) {
        return Stream.of(rows.split("[|\n]")).map(row -> row.split(";"));
    }
}
