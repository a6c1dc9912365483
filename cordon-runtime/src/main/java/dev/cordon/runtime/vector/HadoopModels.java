package dev.cordon.runtime.vector;

import static dev.cordon.runtime.vector.TracedPath.ZERO;
import static dev.cordon.runtime.vector.TracedPath.getConstant;
import static dev.cordon.runtime.vector.TracedPath.getExactType;
import static dev.cordon.runtime.vector.TracedPath.isNull;
import static dev.cordon.runtime.vector.UntraceableException.expect;
import static dev.cordon.runtime.vector.UntraceableException.require;

import dev.cordon.runtime.hadoop.EmissionCodec;
import dev.cordon.runtime.hadoop.EntryKind;
import dev.cordon.runtime.symbolic.CapturedOutput.Encoding;
import dev.cordon.runtime.vector.Expression.Constant;
import dev.cordon.runtime.vector.Expression.Format;
import dev.cordon.runtime.vector.Expression.Literal;
import dev.cordon.runtime.vector.Expression.NumberFormat;
import dev.cordon.runtime.vector.Expression.StringFormat;
import dev.cordon.runtime.vector.TracedPath.Allocation;
import dev.cordon.runtime.vector.TracedPath.Marker;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.hadoop.io.NullWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.io.WritableUtils;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.MethodInsnNode;

/** Traces calls of the mapper's context, of its counters, of Hadoop's Writables and of their serialization. */
final class HadoopModels {
    static final int MAX_ENTRIES_PER_ROW = 32;

    /** The member of a standard Writable that holds its number or its string. */
    private static final String CONTENT = "content";

    private static final int MAX_SYMBOL_PARTS = 64;

    private final OutputTypes outputTypes;
    private final Serializer serializer;
    private final List<Format> formats = new ArrayList<>();
    private final List<Expression> parts = new ArrayList<>();

    interface Serializer {
        void serializeObject(TracedPath path, Object writable) throws ReflectiveOperationException;
    }

    HadoopModels(OutputTypes outputTypes, Serializer serializer) {
        this.outputTypes = outputTypes;
        this.serializer = serializer;
    }

    /** Returns the call's result, or null if it is none of this class's calls. */
    @Nullable
    Object traceCall(TracedPath path, Class<?> owner, MethodInsnNode call, List<Object> operands)
            throws ReflectiveOperationException {
        if (call.getOpcode() == Opcodes.INVOKESTATIC) {
            return traceStaticCall(owner, call.name, operands);
        }
        Object receiver = operands.getFirst();
        if (receiver == Marker.CONTEXT) {
            return traceContextCall(path, call.name, operands);
        } else if (receiver == Marker.INPUT_KEY && call.name.equals("get")) {
            return new Expression.RowOffset();
        } else if (receiver == Marker.INPUT_VALUE && call.name.equals("toString")) {
            return Marker.LINE;
        } else if (receiver == Marker.OUTPUT) {
            require(operands.size() == 2);
            writePrimitive(path, call.name, expect(Expression.class, operands.getLast()));
            return Marker.UNUSABLE;
        } else if (receiver instanceof MapPlan.Counter counter && call.name.equals("increment")) {
            path.increments.add(new MapPlan.Increment(counter, expect(Expression.class, operands.getLast())));
            return Marker.UNUSABLE;
        }
        boolean isStandardWritable = (receiver instanceof Allocation || receiver instanceof Constant)
                && getKind(receiver) != EntryKind.SERIALIZED;
        return isStandardWritable ? traceWritableCall(path, call.name, operands) : null;
    }

    private @Nullable Object traceStaticCall(Class<?> owner, String name, List<Object> operands) {
        if (owner == NullWritable.class && name.equals("get")) {
            return new Constant(NullWritable.get());
        }
        if (operands.size() != 2 || operands.getFirst() != Marker.OUTPUT) {
            return null;
        }
        require(owner == Text.class || owner == WritableUtils.class);
        Format format = switch (name) {
            case "writeString" ->
                new StringFormat(owner == Text.class ? Encoding.VINT_PREFIXED : Encoding.INT_PREFIXED);
            case "writeVInt", "writeVLong" -> new NumberFormat(0);
            default -> throw new UntraceableException();
        };
        addPart(format, expect(Expression.class, operands.getLast()));
        return Marker.UNUSABLE;
    }

    private Object traceContextCall(TracedPath path, String name, List<Object> operands)
            throws ReflectiveOperationException {
        switch (name) {
            case "write", "collect" -> {
                require(path.entries.size() < MAX_ENTRIES_PER_ROW);
                path.entries.add(encodeEntry(path, operands.get(1), true));
                path.entries.add(encodeEntry(path, operands.get(2), false));
            }
            case "getCounter" -> {
                MapPlan.Counter counter = nameCounter(operands.subList(1, operands.size()));
                // A counter exists from this call on, even at zero.
                path.increments.add(new MapPlan.Increment(counter, ZERO));
                return counter;
            }
            case "incrCounter" ->
                path.increments.add(new MapPlan.Increment(
                        nameCounter(operands.subList(1, operands.size() - 1)),
                        expect(Expression.class, operands.getLast())));
            default -> require(name.equals("progress"));
        }
        return Marker.UNUSABLE;
    }

    private static MapPlan.Counter nameCounter(List<Object> names) {
        if (names.size() == 2) {
            return new MapPlan.Counter(
                    getConstant(names.getFirst(), String.class), getConstant(names.getLast(), String.class));
        }
        Enum<?> constant = getConstant(names.getFirst(), Enum.class);
        return new MapPlan.Counter(constant.getDeclaringClass().getName(), constant.name());
    }

    private Object traceWritableCall(TracedPath path, String name, List<Object> operands) {
        Object writable = operands.getFirst();
        EntryKind kind = getKind(writable);
        Object argument = operands.getLast();
        require(kind != EntryKind.NULL && operands.size() <= 2);
        switch (name) {
            case "get" -> {
                return readContent(path, writable);
            }
            case "<init>", "set" -> {
                Expression content;
                if (operands.size() == 1) {
                    content = kind == EntryKind.TEXT ? new Constant("") : ZERO;
                } else if (kind != EntryKind.TEXT) {
                    content = expect(Expression.class, argument);
                } else if (ValueModels.isString(argument)) {
                    content = (Expression) argument;
                } else {
                    require(getKind(argument) == EntryKind.TEXT);
                    content = readContent(path, argument);
                }
                path.writeMember(writable, CONTENT, content);
            }
            default -> {
                require(name.equals("write") && argument == Marker.OUTPUT);
                addPart(getFormat(kind), readEntry(path, writable));
            }
        }
        return Marker.UNUSABLE;
    }

    private Expression encodeEntry(TracedPath path, Object object, boolean isKey) throws ReflectiveOperationException {
        formats.clear();
        parts.clear();
        EmissionCodec codec = isKey ? outputTypes.keyCodec() : outputTypes.valueCodec();
        if (outputTypes.printsText()) {
            addPrintedText(path, object);
        } else {
            require(getExactType(object) == codec.getType());
            if (!codec.getKind().hasSymbols()) {
                return codec.getKind() == EntryKind.NULL ? ZERO : readEntry(path, object);
            } else if (codec.getKind() == EntryKind.TEXT) {
                addPart(new StringFormat(Encoding.UTF8), readContent(path, object));
            } else {
                require(codec.acceptsUntrustedBytes());
                int entryCount = path.entries.size();
                serializer.serializeObject(path, object);
                require(path.entries.size() == entryCount);
            }
        }
        return new Expression.Symbol(isKey, List.copyOf(formats), List.copyOf(parts));
    }

    /** The printed form that {@link EmissionCodec} specifies. */
    private void addPrintedText(TracedPath path, Object object) {
        if (!isNull(object) && getKind(object) != EntryKind.NULL) {
            require(getKind(object) == EntryKind.TEXT);
            addPart(new NumberFormat(1), ZERO);
            addPart(new StringFormat(Encoding.UTF8), readContent(path, object));
        }
    }

    private void writePrimitive(TracedPath path, String name, Expression value) {
        EntryKind kind = switch (name) {
            case "writeBoolean", "writeByte" -> EntryKind.BYTE;
            case "writeShort", "writeChar" -> EntryKind.SHORT;
            case "writeInt" -> EntryKind.INT;
            case "writeLong" -> EntryKind.LONG;
            case "writeFloat" -> EntryKind.FLOAT;
            case "writeDouble" -> EntryKind.DOUBLE;
            case "writeUTF" -> EntryKind.TEXT;
            default -> throw new UntraceableException();
        };
        addPart(
                kind == EntryKind.TEXT ? new StringFormat(Encoding.MODIFIED_UTF8) : getFormat(kind),
                canonicalizeNumber(path, kind, value));
    }

    private void addPart(Format format, Expression part) {
        require(parts.size() < MAX_SYMBOL_PARTS && (format instanceof NumberFormat || ValueModels.isString(part)));
        formats.add(format);
        parts.add(part);
    }

    private static Format getFormat(EntryKind kind) {
        return switch (kind) {
            case TEXT -> new StringFormat(Encoding.VINT_PREFIXED);
            case BOOLEAN, BYTE -> new NumberFormat(Byte.BYTES);
            case SHORT -> new NumberFormat(Short.BYTES);
            case INT, FLOAT -> new NumberFormat(Integer.BYTES);
            case LONG, DOUBLE -> new NumberFormat(Long.BYTES);
            case VINT, VLONG -> new NumberFormat(0);
            case NULL, SERIALIZED -> throw new UntraceableException();
        };
    }

    private static EntryKind getKind(Object object) {
        return EntryKind.forClass(getExactType(object));
    }

    private static Expression readEntry(TracedPath path, Object writable) {
        return canonicalizeNumber(path, getKind(writable), readContent(path, writable));
    }

    /** Hadoop serializes every NaN alike. */
    private static Expression canonicalizeNumber(TracedPath path, EntryKind kind, Expression value) {
        return switch (kind) {
            case FLOAT -> path.applyOperation(Operations.FLOAT_TO_BITS, value, ZERO);
            case DOUBLE -> path.applyOperation(Operations.DOUBLE_TO_BITS, value, ZERO);
            default -> value;
        };
    }

    private static Expression readContent(TracedPath path, Object writable) {
        return (Expression) path.readMember(writable, CONTENT, () -> {
            Object object = getConstant(writable, Object.class);
            if (object instanceof Text text) {
                require(Arrays.equals(text.toString().getBytes(StandardCharsets.UTF_8), text.copyBytes()));
                return new Constant(text.toString());
            }
            try {
                return new Literal(
                        Operations.unbox(object.getClass().getMethod("get").invoke(object)));
            } catch (ReflectiveOperationException _) {
                throw new UntraceableException();
            }
        });
    }
}
