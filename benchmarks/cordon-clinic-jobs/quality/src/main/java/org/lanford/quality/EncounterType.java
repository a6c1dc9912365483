package org.lanford.quality;

/** Values of encounters.encounter_type. */
public enum EncounterType {
    OUTPATIENT,
    EMERGENCY,
    INPATIENT,
    OBSERVATION,
    TELEHEALTH
}
