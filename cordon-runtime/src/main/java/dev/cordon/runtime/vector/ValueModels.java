package dev.cordon.runtime.vector;

import static dev.cordon.runtime.vector.Expression.IMMUTABLE_TYPES;
import static dev.cordon.runtime.vector.TracedPath.ZERO;
import static dev.cordon.runtime.vector.TracedPath.getConstant;
import static dev.cordon.runtime.vector.TracedPath.getExactType;
import static dev.cordon.runtime.vector.TracedPath.isNull;
import static dev.cordon.runtime.vector.UntraceableException.expect;
import static dev.cordon.runtime.vector.UntraceableException.require;

import dev.cordon.runtime.symbolic.Splitter;
import dev.cordon.runtime.vector.Expression.Call;
import dev.cordon.runtime.vector.Expression.Concatenation;
import dev.cordon.runtime.vector.Expression.Constant;
import dev.cordon.runtime.vector.Expression.Field;
import dev.cordon.runtime.vector.Expression.LayoutCheck;
import dev.cordon.runtime.vector.Expression.Literal;
import dev.cordon.runtime.vector.Expression.Split;
import dev.cordon.runtime.vector.TracedPath.Marker;
import dev.cordon.text.FilteredHashMap;
import dev.cordon.text.FilteredHashSet;
import java.lang.invoke.MethodType;
import java.lang.reflect.Array;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** Traces operations on the line, on strings and numbers, and on the lookup tables that a mapper set up. */
final class ValueModels {
    /** Methods of the immutable types that read a setting, depend on identity or may exhaust the heap. */
    private static final Set<String> IMPURE_METHODS =
            Set.of("random", "getInteger", "getLong", "getBoolean", "intern", "repeat", "indent");

    /** Their lookups call only the argument's methods, and change nothing. */
    private static final Set<Class<?>> TABLE_TYPES = Set.copyOf(List.of(
            HashSet.class,
            LinkedHashSet.class,
            HashMap.class,
            FilteredHashSet.class,
            FilteredHashMap.class,
            ArrayList.class,
            Arrays.asList().getClass(),
            List.of().getClass(),
            List.of(0).getClass(),
            Set.of().getClass(),
            Set.of(0).getClass(),
            Map.of().getClass(),
            Map.of(0, 0).getClass()));

    private static final Set<String> TABLE_METHODS =
            Set.of("contains", "containsKey", "get", "getOrDefault", "isEmpty", "size");

    /** The member of a {@link StringBuilder} that holds its string. */
    private static final String CONTENT = "content";

    private final JobClasses classes;

    ValueModels(JobClasses classes) {
        this.classes = classes;
    }

    static Expression toConstant(Class<?> type, @Nullable Object value) {
        return type.isPrimitive() ? new Literal(Operations.unbox(value)) : new Constant(value);
    }

    static boolean isString(Object value) {
        return value instanceof Field
                || value instanceof Concatenation
                || (value instanceof Constant constant && constant.object() instanceof String)
                || (value instanceof Call call && getResultType(call) == String.class);
    }

    Object traceCall(TracedPath path, Class<?> owner, MethodInsnNode call, List<Object> operands)
            throws ReflectiveOperationException {
        if (call.name.equals("<init>") && (owner == Object.class || owner == Record.class)) {
            return Marker.UNUSABLE;
        }
        boolean isStatic = call.getOpcode() == Opcodes.INVOKESTATIC;
        MethodType type = MethodType.fromMethodDescriptorString(call.desc, classes.getLoader());
        if (!isStatic && operands.getFirst() == Marker.LINE) {
            return traceLineCall(path, call.name, operands);
        }
        if (owner == StringBuilder.class) {
            return traceBuilderCall(path, call.name, type, operands);
        }
        List<Expression> expressions = operands.stream()
                .map(operand -> expect(Expression.class, operand))
                .toList();
        if (owner == Math.class && Set.of("min", "max").contains(call.name) && call.desc.matches(".*[IJ]")) {
            int opcode = call.name.equals("min") ? Operations.MINIMUM : Operations.MAXIMUM;
            return path.applyOperation(opcode, expressions.getFirst(), expressions.getLast());
        }
        boolean isLookup = !isStatic
                && operands.getFirst() instanceof Constant table
                && TABLE_TYPES.contains(getExactType(table))
                && TABLE_METHODS.contains(call.name);
        require(expressions.stream().skip(isLookup ? 1 : 0).allMatch(ValueModels::isImmutable));
        require(isLookup
                || (!IMPURE_METHODS.contains(call.name)
                        && (!isStatic || owner == Math.class || IMMUTABLE_TYPES.contains(owner))
                        && (isStatic || !(operands.getFirst() instanceof Constant(Locale _)))
                        && (IMMUTABLE_TYPES.contains(type.wrap().returnType()))));
        if (owner == String.class && call.name.equals("equals") && expressions.getLast() instanceof Field) {
            // Equality is symmetric, and a field that comes first is compared without a string.
            expressions = expressions.reversed();
        }
        return applyMethod(path, owner.getMethod(call.name, type.parameterArray()), expressions);
    }

    Expression concatenateRecipe(TracedPath path, InvokeDynamicInsnNode call, List<Object> arguments)
            throws ReflectiveOperationException {
        require(call.bsm.getOwner().equals("java/lang/invoke/StringConcatFactory") && call.bsmArgs.length == 1);
        MethodType type = MethodType.fromMethodDescriptorString(call.desc, classes.getLoader());
        String[] literals = ((String) call.bsmArgs[0]).split("\1", -1);
        Expression result = new Constant(literals[0]);
        for (int index = 0; index < arguments.size(); index++) {
            result = concatenate(result, convertToString(path, type.parameterType(index), arguments.get(index)));
            result = concatenate(result, new Constant(literals[index + 1]));
        }
        return result;
    }

    Object castValue(TracedPath path, Object value, Class<?> target) throws ReflectiveOperationException {
        if (value instanceof Call call && !target.isAssignableFrom(getResultType(call))) {
            return applyMethod(path, Class.class.getMethod("cast", Object.class), List.of(new Constant(target), call));
        }
        if (!(value instanceof Call) && !isNull(value)) {
            Class<?> type = switch (value) {
                case Marker.INPUT_KEY -> LongWritable.class;
                case Marker.INPUT_VALUE -> Text.class;
                case Marker.LINE -> String.class;
                case Split _ -> String[].class;
                default -> isString(value) ? String.class : getExactType(value);
            };
            require(target.isAssignableFrom(type));
        }
        return value;
    }

    Expression loadElement(TracedPath path, Object array, Expression index) throws ReflectiveOperationException {
        if (array instanceof Split split) {
            int columnIndex = (int) expect(Literal.class, index).bits();
            require(columnIndex >= 0);
            path.addCheck(new Expression.PieceCheck(split, columnIndex));
            return new Field(columnIndex);
        }
        Class<?> elementType = getExactType(array).getComponentType();
        String name = elementType.getName();
        String suffix = elementType.isPrimitive() ? Character.toUpperCase(name.charAt(0)) + name.substring(1) : "";
        Expression element = applyMethod(
                path,
                Array.class.getMethod("get" + suffix, Object.class, int.class),
                List.of((Expression) array, index));
        return elementType.isPrimitive() ? element : (Expression) castValue(path, element, elementType);
    }

    private static Object traceLineCall(TracedPath path, String name, List<Object> operands)
            throws ReflectiveOperationException {
        if (name.equals("trim")) {
            path.addCheck(new LayoutCheck(LineLayout::isTrimmed));
            return Marker.LINE;
        }
        String text =
                name.equals("isEmpty") ? "" : getConstant(operands.get(Math.min(1, operands.size() - 1)), String.class);
        if (name.equals("split")) {
            int separator = Splitter.findLiteralCharacter(text);
            long limit = operands.size() == 2
                    ? 0
                    : expect(Literal.class, operands.getLast()).bits();
            require(separator >= 0 && limit <= 0);
            return new Split(separator, limit < 0);
        }
        require(Set.of("isEmpty", "equals", "startsWith").contains(name) && operands.size() <= 2);
        path.addCheck(new LayoutCheck(layout -> layout.isDelimiterAbsentFrom(text)));
        return name.equals("startsWith")
                ? applyMethod(
                        path, String.class.getMethod(name, String.class), List.of(new Field(0), new Constant(text)))
                : ZERO;
    }

    private static Object traceBuilderCall(TracedPath path, String name, MethodType type, List<Object> operands)
            throws ReflectiveOperationException {
        Object builder = operands.getFirst();
        Object argument = operands.getLast();
        require(operands.size() <= 2);
        boolean clearsContent = name.equals("<init>") || (name.equals("setLength") && ZERO.equals(argument));
        if (clearsContent) {
            boolean isEmpty = operands.size() == 1 || (argument instanceof Literal(long capacity) && capacity >= 0);
            require(isEmpty || isString(argument));
            path.writeMember(builder, CONTENT, isEmpty ? new Constant("") : argument);
            return Marker.UNUSABLE;
        }
        Expression content = (Expression) path.readMember(builder, CONTENT, () -> {
            throw new UntraceableException();
        });
        if (name.equals("toString")) {
            return content;
        }
        require(name.equals("append") && !type.parameterType(0).isArray());
        path.writeMember(
                builder, CONTENT, concatenate(content, convertToString(path, type.parameterType(0), argument)));
        return builder;
    }

    private static Expression convertToString(TracedPath path, Class<?> type, Object value)
            throws ReflectiveOperationException {
        Expression expression = expect(Expression.class, value);
        require(isImmutable(expression));
        Class<?> parameterType =
                !type.isPrimitive() ? Object.class : type == byte.class || type == short.class ? int.class : type;
        return isString(value)
                ? expression
                : applyMethod(path, String.class.getMethod("valueOf", parameterType), List.of(expression));
    }

    private static Expression concatenate(Expression left, Expression right) {
        if (left instanceof Constant(String prefix) && right instanceof Constant(String suffix)) {
            return new Constant(prefix + suffix);
        }
        List<Expression> parts = new ArrayList<>();
        for (Expression side : List.of(left, right)) {
            if (side instanceof Concatenation nested) {
                parts.addAll(nested.operands());
            } else if (!(side instanceof Constant(String text) && text.isEmpty())) {
                parts.add(side);
            }
        }
        return parts.size() == 1 ? parts.getFirst() : new Concatenation(parts);
    }

    /** Calls the method at once if no operand depends on the row. */
    private static Expression applyMethod(TracedPath path, Method method, List<Expression> operands)
            throws ReflectiveOperationException {
        if (!operands.stream().allMatch(operand -> operand instanceof Literal || operand instanceof Constant)) {
            return path.addCheck(new Call(method, operands));
        }
        int receiverCount = Modifier.isStatic(method.getModifiers()) ? 0 : 1;
        @Nullable Object[] arguments = new Object[method.getParameterCount()];
        for (int index = 0; index < arguments.length; index++) {
            Expression operand = operands.get(receiverCount + index);
            arguments[index] = operand instanceof Literal literal
                    ? Operations.box(method.getParameterTypes()[index], literal.bits())
                    : ((Constant) operand).object();
        }
        Object receiver = receiverCount == 0 ? null : getConstant(operands.getFirst(), Object.class);
        return toConstant(method.getReturnType(), method.invoke(receiver, arguments));
    }

    private static Class<?> getResultType(Call call) {
        return call.method().getDeclaringClass() == Class.class
                ? getConstant(call.operands().getFirst(), Class.class)
                : call.method().getReturnType();
    }

    private static boolean isImmutable(Expression expression) {
        return !(expression instanceof Constant(Object object))
                || object == null
                || object instanceof Locale
                || IMMUTABLE_TYPES.contains(object.getClass());
    }
}
