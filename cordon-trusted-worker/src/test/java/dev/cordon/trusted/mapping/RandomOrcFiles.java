package dev.cordon.trusted.mapping;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.apache.hadoop.conf.Configuration;
import org.apache.orc.CompressionKind;
import org.apache.orc.OrcFile;
import org.apache.orc.TypeDescription;
import org.apache.orc.Writer;
import org.apache.orc.storage.common.type.HiveDecimal;
import org.apache.orc.storage.ql.exec.vector.BytesColumnVector;
import org.apache.orc.storage.ql.exec.vector.ColumnVector;
import org.apache.orc.storage.ql.exec.vector.DecimalColumnVector;
import org.apache.orc.storage.ql.exec.vector.DoubleColumnVector;
import org.apache.orc.storage.ql.exec.vector.ListColumnVector;
import org.apache.orc.storage.ql.exec.vector.LongColumnVector;
import org.apache.orc.storage.ql.exec.vector.MapColumnVector;
import org.apache.orc.storage.ql.exec.vector.MultiValuedColumnVector;
import org.apache.orc.storage.ql.exec.vector.StructColumnVector;
import org.apache.orc.storage.ql.exec.vector.TimestampColumnVector;
import org.apache.orc.storage.ql.exec.vector.VectorizedRowBatch;

/** Seeded ORC schemas and files. Each struct has the fields a, b and c. */
final class RandomOrcFiles {
    static final int ROW_COUNT = 90;
    static final List<String> TEXTS = List.of("", " ", "a", "Zoë", "a,b ", "\"", "x\ny", "null", "12", "\0");

    private static final List<String> VALUE_TYPES = List.of(
            ("string;string;char(3);varchar(4);binary;boolean;tinyint;smallint;int;bigint;float;double;date;timestamp"
                            + ";timestamp with local time zone;decimal(12,2);decimal(38,10);decimal(5,0)")
                    .split(";"));

    boolean hasNullKeys;
    /** As ORC's C++ writer stores them before 1970. */
    boolean hasNegativeNanos;
    /** The fraction digits of a decimal beyond its column's scale. */
    int extraScale;

    int firstEpochDay = -40_000;

    private final Random random;
    private final int nullPercent;

    RandomOrcFiles(Random random, int nullPercent) {
        this.random = random;
        this.nullPercent = nullPercent;
    }

    String createStruct(int depth) {
        return "struct<a:%s,b:%s,c:%s>".formatted(createType(depth + 1), createType(depth + 1), createType(depth + 1));
    }

    Path writeFile(Path directory, String schema) throws IOException {
        Path file = Files.createTempDirectory(directory, "table").resolve("part");
        TypeDescription type = TypeDescription.fromString(schema);
        VectorizedRowBatch batch = type.createRowBatch();
        for (; batch.size < ROW_COUNT; batch.size++) {
            fillMembers(batch.cols, type, batch.size);
        }
        try (Writer writer = OrcFile.createWriter(
                new org.apache.hadoop.fs.Path(file.toUri()),
                OrcFile.writerOptions(new Configuration()).setSchema(type).compress(CompressionKind.NONE))) {
            writer.addRowBatch(batch);
        }
        return file;
    }

    private String createType(int depth) {
        return switch (depth < 4 ? random.nextInt(10) : -1) {
            case 0, 1 -> createStruct(depth);
            case 2, 3 -> "array<" + createType(depth + 1) + ">";
            case 4 -> "map<" + (random.nextBoolean() ? "string" : "int") + "," + createType(depth + 1) + ">";
            default -> VALUE_TYPES.get(random.nextInt(VALUE_TYPES.size()));
        };
    }

    private void fillMembers(ColumnVector[] vectors, TypeDescription type, int index) {
        for (int member = 0; member < vectors.length; member++) {
            fillValue(vectors[member], type.getChildren().get(member), index, random.nextInt(100) < nullPercent);
        }
    }

    private void fillValue(ColumnVector vector, TypeDescription type, int index, boolean isNull) {
        vector.ensureSize(index + 1, true);
        if (isNull) {
            vector.noNulls = false;
            vector.isNull[index] = true;
            return;
        }
        switch (vector) {
            case StructColumnVector struct -> fillMembers(struct.fields, type, index);
            case MultiValuedColumnVector items -> fillItems(items, type, index);
            case BytesColumnVector texts -> {
                byte[] bytes = TEXTS.get(random.nextInt(TEXTS.size())).getBytes(UTF_8);
                texts.setRef(index, bytes, 0, bytes.length);
            }
            case DoubleColumnVector numbers ->
                numbers.vector[index] = random.nextInt(8) == 0 ? -0.0 : random.nextGaussian();
            case DecimalColumnVector decimals -> {
                // Trailing zeros are common, since Hive removes them.
                BigInteger digits = new BigInteger(random.nextInt(3 * (type.getPrecision() - 3)), random)
                        .multiply(BigInteger.TEN.pow(random.nextInt(4)))
                        .multiply(BigInteger.valueOf(random.nextInt(-1, 2)));
                decimals.vector[index].set(HiveDecimal.create(new BigDecimal(digits, type.getScale() + extraScale)));
            }
            case TimestampColumnVector times -> {
                // Noon in UTC, at which no tested zone changes its offset.
                times.time[index] = (random.nextInt(-10_000, 30_000) * 86_400L + 43_200 + random.nextInt(600)) * 1_000;
                times.nanos[index] = random.nextInt(3) * random.nextInt(400_000_000) * (hasNegativeNanos ? -1 : 1);
            }
            default -> ((LongColumnVector) vector).vector[index] = createInteger(type);
        }
    }

    private long createInteger(TypeDescription type) {
        long number = random.nextLong() >> random.nextInt(Long.SIZE);
        return switch (type.getCategory()) {
            case BOOLEAN -> number & 1;
            case BYTE -> (byte) number;
            case SHORT -> (short) number;
            case INT -> (int) number;
            case DATE -> random.nextInt(firstEpochDay, 40_000);
            default -> number;
        };
    }

    private void fillItems(MultiValuedColumnVector items, TypeDescription type, int index) {
        items.offsets[index] = items.childCount;
        items.lengths[index] = random.nextInt(4);
        for (int offset = 0; offset < items.lengths[index]; offset++) {
            int itemIndex = items.childCount++;
            if (items instanceof MapColumnVector map) {
                fillValue(map.keys, type.getChildren().getFirst(), itemIndex, hasNullKeys);
            }
            ColumnVector values = items instanceof MapColumnVector map ? map.values : ((ListColumnVector) items).child;
            fillValue(values, type.getChildren().getLast(), itemIndex, random.nextInt(100) < nullPercent);
        }
    }
}
