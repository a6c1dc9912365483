package dev.cordon.runtime.hadoop.entry;

import dev.cordon.runtime.EmissionColumn;
import dev.cordon.runtime.hadoop.isolation.JobClassLoader;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.Supplier;
import org.apache.hadoop.conf.Configurable;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.io.BooleanWritable;
import org.apache.hadoop.io.ByteWritable;
import org.apache.hadoop.io.DoubleWritable;
import org.apache.hadoop.io.FloatWritable;
import org.apache.hadoop.io.IntWritable;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.NullWritable;
import org.apache.hadoop.io.ShortWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.io.VIntWritable;
import org.apache.hadoop.io.VLongWritable;
import org.apache.hadoop.io.Writable;
import org.apache.hadoop.io.serializer.Deserializer;
import org.apache.hadoop.io.serializer.Serialization;
import org.apache.hadoop.io.serializer.SerializationFactory;
import org.apache.hadoop.io.serializer.Serializer;
import org.apache.hadoop.io.serializer.WritableSerialization;
import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.mapred.JobConfigurable;
import org.jspecify.annotations.Nullable;

/**
 * Converts a job's map output keys, or values, to entries and back. An instance belongs to one thread, and resolves
 * classes through the class loader of the configuration that it is given.
 *
 * <p>A job with no reducer may emit objects of any class. Its codec keeps what {@code TextOutputFormat} would print: a
 * symbol is empty for a null or a {@code NullWritable}, and otherwise a zero byte followed by the text.
 */
public final class EmissionCodec {
    private final String role;
    private final Class<?> type;
    private final EntryKind kind;
    private final boolean keepsPrintedText;
    private final JobConf configuration;
    private final @Nullable OutputStandIn standIn;
    private final boolean emitsStandIn;
    private final OutputBuffer output = new OutputBuffer();
    private final InputBuffer input = new InputBuffer();
    private @Nullable Throwable objectFailure;
    private @Nullable Object scratch;
    private @Nullable Constructor<?> constructor;
    private @Nullable Serializer<Object> serializer;
    private @Nullable Deserializer<Object> deserializer;

    private EmissionCodec(String role, Supplier<Class<?>> declaredType, JobConf configuration) {
        this.role = role;
        standIn = OutputStandIn.find(configuration, role);
        Class<?> standInType =
                standIn == null ? null : standIn.findClass(configuration, getClassName(configuration, role));
        emitsStandIn = standInType != null;
        type = standInType != null ? standInType : declaredType.get();
        this.configuration = configuration;
        keepsPrintedText = configuration.getNumReduceTasks() == 0;
        kind = keepsPrintedText ? EntryKind.SERIALIZED : EntryKind.forClass(type);
    }

    public static EmissionCodec forKeys(JobConf configuration) {
        return new EmissionCodec("key", configuration::getMapOutputKeyClass, configuration);
    }

    public static EmissionCodec forValues(JobConf configuration) {
        return new EmissionCodec("value", configuration::getMapOutputValueClass, configuration);
    }

    public EntryKind getKind() {
        return kind;
    }

    /** Whether {@code object} has the class that the job declared, or its stand-in. */
    public boolean hasDeclaredClass(Object object) {
        return object.getClass() == type || (emitsStandIn && object.getClass().getNestHost() == type);
    }

    /** Serializes an object that {@link #hasDeclaredClass}, which is a Writable or a stand-in. */
    public void writeObject(Object object, DataOutput target) throws IOException {
        try {
            if (standIn != null && object instanceof OutputStandIn.Shaped shaped) {
                shaped.writeShaped(standIn.shape(), target);
            } else {
                ((Writable) object).write(target);
            }
        } catch (Throwable e) {
            objectFailure = e;
            throw e;
        }
    }

    /** Whether {@code object} itself caused {@code failure} while it was encoded, as it would in Hadoop's collector. */
    public boolean isObjectFailure(@Nullable Object object, Throwable failure) {
        return failure == objectFailure || (object == null && failure instanceof NullPointerException);
    }

    /** The class that the job declared, or its stand-in. */
    public Class<?> getType() {
        return type;
    }

    /** True only for Writables and the classes with stand-ins: bytes from the untrusted pool must never reach Java's serialization. */
    public boolean acceptsUntrustedBytes() {
        return keepsPrintedText || standIn != null || usesWritableSerialization(type, configuration);
    }

    /** Returns the entry of {@code object}, and adds its symbol to {@code column}. Fails as Hadoop's collector does. */
    public long encode(Object object, EmissionColumn column) throws IOException {
        if (keepsPrintedText) {
            return encodePrintedText(object, column);
        }
        if (!hasDeclaredClass(object)) {
            IOException mismatch = new IOException("Type mismatch in " + role + " from map: expected " + type.getName()
                    + ", received " + object.getClass().getName());
            objectFailure = mismatch;
            throw mismatch;
        }
        return switch (kind) {
            case NULL -> 0;
            case BOOLEAN -> ((BooleanWritable) object).get() ? 1 : 0;
            case BYTE -> ((ByteWritable) object).get();
            case SHORT -> ((ShortWritable) object).get();
            case INT -> ((IntWritable) object).get();
            case VINT -> ((VIntWritable) object).get();
            case LONG -> ((LongWritable) object).get();
            case VLONG -> ((VLongWritable) object).get();
            case FLOAT -> Float.floatToIntBits(((FloatWritable) object).get());
            case DOUBLE -> Double.doubleToLongBits(((DoubleWritable) object).get());
            case TEXT -> column.addSymbol(((Text) object).getBytes(), 0, ((Text) object).getLength());
            case SERIALIZED -> {
                output.reset();
                if (emitsStandIn) {
                    writeObject(object, new DataOutputStream(output));
                } else {
                    serializeObject(object);
                }
                yield column.addSymbol(output.getBytes(), 0, output.getLength());
            }
        };
    }

    /** As {@link #decode}, but never fills an object of the job's own class, whose readFields may keep old state. */
    Object decodeWithoutState(EntryRef entry, @Nullable Object reused) throws IOException {
        if (kind != EntryKind.SERIALIZED || !(type.getClassLoader() instanceof JobClassLoader)) {
            return decode(entry, reused);
        }
        if (!(reused instanceof Writable) || reused instanceof Configurable || reused instanceof JobConfigurable) {
            return decode(entry, null);
        }
        // Hadoop's own instantiation takes a global lock.
        try {
            if (constructor == null) {
                constructor = type.getDeclaredConstructor();
                constructor.setAccessible(true);
            }
            return decode(entry, constructor.newInstance());
        } catch (ReflectiveOperationException e) {
            throw new IOException("Cannot create a " + role + " of " + type, e);
        }
    }

    /** Whether the object that was just decoded from {@code entry} is known to hash as the one that a mapper would emit. */
    boolean hashesAsEmitted(EntryRef entry) throws IOException {
        if (standIn == null) {
            return true;
        }
        if (standIn.shape().isEmpty()) {
            // The emitted struct may have more fields than the job's schema.
            return input.available() == 0;
        }
        if (standIn.hashesText()) {
            var _ = input.reset(entry.bytes, entry.offset, entry.length).readVarint();
            while (input.available() > 0) {
                // UTF-8 has a question mark in place of an unpaired surrogate.
                int value = input.read();
                if (value > Byte.MAX_VALUE || value == '?') {
                    return false;
                }
            }
        }
        return true;
    }

    /** Returns the object of {@code entry}, filling {@code reused} where Hadoop's deserializer would. */
    public Object decode(EntryRef entry, @Nullable Object reused) throws IOException {
        if (keepsPrintedText) {
            return entry.length == 0 ? NullWritable.get() : decodeText(entry, 1, reused);
        }
        if (kind == EntryKind.TEXT) {
            return decodeText(entry, 0, reused);
        }
        if (kind == EntryKind.SERIALIZED) {
            input.reset(entry.bytes, entry.offset, entry.length);
            return getDeserializer().deserialize(reused);
        }
        Object object = reused != null ? reused : createFixedWidthObject();
        switch (kind) {
            case BOOLEAN -> ((BooleanWritable) object).set(entry.value != 0);
            case BYTE -> ((ByteWritable) object).set((byte) entry.value);
            case SHORT -> ((ShortWritable) object).set((short) entry.value);
            case INT -> ((IntWritable) object).set((int) entry.value);
            case VINT -> ((VIntWritable) object).set((int) entry.value);
            case LONG -> ((LongWritable) object).set(entry.value);
            case VLONG -> ((VLongWritable) object).set(entry.value);
            case FLOAT -> ((FloatWritable) object).set(Float.intBitsToFloat((int) entry.value));
            case DOUBLE -> ((DoubleWritable) object).set(Double.longBitsToDouble(entry.value));
            default -> {}
        }
        return object;
    }

    /** Returns a new copy of Hadoop's serialized form of an entry. */
    public EntryRef serializeEntry(EntryRef entry) throws IOException {
        if (kind == EntryKind.SERIALIZED) {
            EntryRef copy = new EntryRef();
            copy.copyFrom(entry);
            return copy;
        }
        output.reset();
        scratch = decode(entry, scratch);
        getSerializer().serialize(scratch);
        return new EntryRef().setBytes(Arrays.copyOf(output.getBytes(), output.getLength()), 0, output.getLength());
    }

    private static String getClassName(JobConf configuration, String role) {
        return configuration.getTrimmed(
                "mapreduce.map.output." + role + ".class",
                configuration.getTrimmed("mapreduce.job.output." + role + ".class", ""));
    }

    private Object createFixedWidthObject() {
        return switch (kind) {
            case BOOLEAN -> new BooleanWritable();
            case BYTE -> new ByteWritable();
            case SHORT -> new ShortWritable();
            case INT -> new IntWritable();
            case VINT -> new VIntWritable();
            case LONG -> new LongWritable();
            case VLONG -> new VLongWritable();
            case FLOAT -> new FloatWritable();
            case DOUBLE -> new DoubleWritable();
            default -> NullWritable.get();
        };
    }

    private static Text decodeText(EntryRef entry, int prefixLength, @Nullable Object reused) {
        Text text = reused instanceof Text existing ? existing : new Text();
        text.set(entry.bytes, entry.offset + prefixLength, entry.length - prefixLength);
        return text;
    }

    private long encodePrintedText(@Nullable Object object, EmissionColumn column) throws IOException {
        output.reset();
        if (object instanceof Text text) {
            output.write(0);
            output.write(text.getBytes(), 0, text.getLength());
        } else if (object != null && !(object instanceof NullWritable)) {
            output.write(0);
            output.write(printObject(object));
        }
        return column.addSymbol(output.getBytes(), 0, output.getLength());
    }

    private void serializeObject(Object object) throws IOException {
        try {
            getSerializer().serialize(object);
        } catch (Throwable e) {
            objectFailure = e;
            throw e;
        }
    }

    private byte[] printObject(Object object) {
        try {
            return object.toString().getBytes(StandardCharsets.UTF_8);
        } catch (Throwable e) {
            objectFailure = e;
            throw e;
        }
    }

    /** Opened for each object unless it is a Writable, since other serializers may carry state between objects. */
    private Serializer<Object> getSerializer() throws IOException {
        if (serializer == null) {
            serializer = findSerialization().getSerializer(getObjectType());
        } else if (Writable.class.isAssignableFrom(type)) {
            return serializer;
        }
        serializer.open(new DataOutputStream(output));
        return serializer;
    }

    private Deserializer<Object> getDeserializer() throws IOException {
        if (deserializer == null) {
            deserializer = findSerialization().getDeserializer(getObjectType());
        } else if (Writable.class.isAssignableFrom(type)) {
            return deserializer;
        }
        deserializer.open(new DataInputStream(input));
        return deserializer;
    }

    @SuppressWarnings("unchecked")
    private Serialization<Object> findSerialization() throws IOException {
        // The default factory also loads Avro, which takes tens of milliseconds.
        if (usesWritableSerialization(type, configuration)) {
            WritableSerialization writables = new WritableSerialization();
            writables.setConf(configuration);
            return (Serialization<Object>) (Serialization<?>) writables;
        }
        Serialization<Object> serialization = new SerializationFactory(configuration).getSerialization(getObjectType());
        if (serialization == null) {
            throw new IOException("io.serializations has no serialization for map output " + role + " " + type);
        }
        return serialization;
    }

    public static boolean usesWritableSerialization(Class<?> type, Configuration configuration) {
        return Writable.class.isAssignableFrom(type)
                && configuration.get("io.serializations", "").strip().startsWith(WritableSerialization.class.getName());
    }

    @SuppressWarnings("unchecked")
    private Class<Object> getObjectType() {
        return (Class<Object>) type;
    }
}
