package dev.cordon.runtime.avro;

/** The object that one of Avro's readers creates for a value. A read node's form is the name of a constant. */
public enum Form {
    BOOLEAN,
    INT,
    LONG,
    FLOAT,
    DOUBLE,
    STRING,
    UTF8,
    BYTES,
    DECIMAL,
    DATE,
    TIMESTAMP_MILLIS,
    TIMESTAMP_MICROS,
    LOCAL_TIMESTAMP_MILLIS,
    LOCAL_TIMESTAMP_MICROS,
    ENUM_SYMBOL,

    /** A constant of a generated enum. Only a generated accessor can look it up. */
    ENUM_CONSTANT,
    GENERIC_RECORD,
    SPECIFIC_RECORD,
    NEW_MAP,

    /** A {@code HashMap} whose capacity, and so its order, depends on earlier records. */
    REUSED_MAP
}
