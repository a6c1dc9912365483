package dev.cordon.trusted.mapping;

import java.lang.reflect.Method;
import java.util.stream.Stream;
import org.apache.parquet.filter2.predicate.FilterApi;
import org.apache.parquet.filter2.predicate.FilterPredicate;
import org.apache.parquet.filter2.predicate.Operators;
import org.apache.parquet.io.api.Binary;
import org.jspecify.annotations.Nullable;

/** Builds a filter predicate with another version of Parquet. */
final class ParquetPredicates {
    private ParquetPredicates() {}

    static Object copyPredicate(FilterPredicate predicate, ClassLoader loader) throws ReflectiveOperationException {
        return switch (predicate) {
            case Operators.And and ->
                callApi(loader, "and", copyPredicate(and.getLeft(), loader), copyPredicate(and.getRight(), loader));
            case Operators.Or or ->
                callApi(loader, "or", copyPredicate(or.getLeft(), loader), copyPredicate(or.getRight(), loader));
            case Operators.Not not -> callApi(loader, "not", copyPredicate(not.getPredicate(), loader));
            case Operators.Eq<?> test -> copyComparison(loader, "eq", test.getColumn(), test.getValue());
            case Operators.NotEq<?> test -> copyComparison(loader, "notEq", test.getColumn(), test.getValue());
            case Operators.Lt<?> test -> copyComparison(loader, "lt", test.getColumn(), test.getValue());
            case Operators.GtEq<?> test -> copyComparison(loader, "gtEq", test.getColumn(), test.getValue());
            default -> throw new IllegalArgumentException("The predicate " + predicate + " is not supported");
        };
    }

    private static Object copyComparison(
            ClassLoader loader, String name, Operators.Column<?> column, @Nullable Object value)
            throws ReflectiveOperationException {
        return callApi(
                loader,
                name,
                callApi(
                        loader,
                        column.getClass().getSimpleName(),
                        column.getColumnPath().toDotString()),
                value instanceof Binary text
                        ? loader.loadClass(Binary.class.getName())
                                .getMethod("fromString", String.class)
                                .invoke(null, text.toStringUsingUTF8())
                        : value);
    }

    private static Object callApi(ClassLoader loader, String name, @Nullable Object... arguments)
            throws ReflectiveOperationException {
        Method method = Stream.of(loader.loadClass(FilterApi.class.getName()).getMethods())
                .filter(candidate -> candidate.getName().equalsIgnoreCase(name))
                .findFirst()
                .orElseThrow();
        return method.invoke(null, arguments);
    }
}
