package dev.cordon.trusted.plan.record;

import java.util.ArrayList;
import java.util.List;
import org.apache.avro.Schema;
import org.apache.parquet.schema.GroupType;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.Type;

/**
 * Gives the Avro schema under which parquet-avro reads a file of another writer, apart from its logical types and namespaces.
 *
 * @param addsElementRecords whether each element of a list of three levels is a record of one field
 */
record DerivedSchemas(boolean addsElementRecords) {
    Schema deriveRecord(GroupType group) throws UnsupportedReadException {
        List<Schema.Field> fields = new ArrayList<>();
        for (Type field : group.getFields()) {
            fields.add(new Schema.Field(field.getName(), deriveSchema(field)));
        }
        return Schema.createRecord(group.getName(), null, null, false, fields);
    }

    static Schema.Type getPhysicalType(PrimitiveType field) throws UnsupportedReadException {
        return switch (field.getPrimitiveTypeName()) {
            case BOOLEAN -> Schema.Type.BOOLEAN;
            case INT32 -> Schema.Type.INT;
            case INT64 -> Schema.Type.LONG;
            case FLOAT -> Schema.Type.FLOAT;
            case DOUBLE -> Schema.Type.DOUBLE;
            case BINARY -> Schema.Type.BYTES;
            case FIXED_LEN_BYTE_ARRAY -> Schema.Type.FIXED;
            case INT96 -> throw new UnsupportedReadException("the field " + field.getName() + " has the type INT96");
        };
    }

    /** The converter ignores whether a schema allows null. */
    private Schema deriveSchema(Type field) throws UnsupportedReadException {
        LogicalTypeAnnotation annotation = field.getLogicalTypeAnnotation();
        if (field.isPrimitive()) {
            Schema.Type physical = getPhysicalType(field.asPrimitiveType());
            return switch (annotation) {
                case LogicalTypeAnnotation.StringLogicalTypeAnnotation _,
                        LogicalTypeAnnotation.EnumLogicalTypeAnnotation _,
                        LogicalTypeAnnotation.UUIDLogicalTypeAnnotation _ -> Schema.create(Schema.Type.STRING);
                case null, default ->
                    physical == Schema.Type.FIXED
                            ? Schema.createFixed(
                                    field.getName(),
                                    null,
                                    null,
                                    field.asPrimitiveType().getTypeLength())
                            : Schema.create(physical);
            };
        }
        GroupType group = field.asGroupType();
        if (annotation == null) {
            return deriveRecord(group);
        }
        Type repeated = group.getType(0);
        if (annotation instanceof LogicalTypeAnnotation.ListLogicalTypeAnnotation) {
            boolean isElement = addsElementRecords
                    || repeated.isPrimitive()
                    || repeated.asGroupType().getFieldCount() > 1
                    || List.of("array", group.getName() + "_tuple").contains(repeated.getName());
            Type element = isElement ? repeated : repeated.asGroupType().getType(0);
            if (!isElement && element.getName().equals(repeated.getName())) {
                throw new UnsupportedReadException("the levels of the list " + field.getName() + " are ambiguous");
            }
            return Schema.createArray(deriveSchema(element));
        }
        if (!(repeated instanceof GroupType entry)
                || entry.getFieldCount() != 2
                || !(entry.getType(0).getLogicalTypeAnnotation()
                        instanceof LogicalTypeAnnotation.StringLogicalTypeAnnotation)) {
            throw new UnsupportedReadException("the field " + field.getName() + " is no list and no map of strings");
        }
        return Schema.createMap(deriveSchema(entry.getType(1)));
    }
}
