package dev.cordon.analysis.filter;

import com.google.common.base.Throwables;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.reflect.Reflection;
import dev.cordon.analysis.filter.InputFlow.Result;
import dev.cordon.analysis.filter.InputFlow.Schema;
import dev.cordon.analysis.mapper.MapperAnalysis;
import dev.cordon.bytecode.ClassHierarchy;
import dev.cordon.bytecode.JobMethod;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.analysis.AnalyzerException;

/**
 * Shares the results of {@link InputFlow} between the jobs of one mapper. The analysis receives only the key and a schema that
 * records every call, so no input can be missing from the key. A result is reused if a schema answers those calls alike.
 */
public final class FlowCache {
    private static final int MAX_KEYS_PER_CODE = 256;
    private static final int MAX_SCHEMAS_PER_KEY = 8;

    private static final Cache<ClassHierarchy, Cache<Key, List<Entry>>> ENTRIES =
            CacheBuilder.newBuilder().weakKeys().softValues().build();

    /** {@code exceptions} are the instructions that differ from {@code isProbedByDefault}. */
    private record Key(MapperAnalysis mapper, boolean isProbedByDefault, Set<AbstractInsnNode> exceptions) {
        boolean isProbed(AbstractInsnNode instruction) {
            return isProbedByDefault != exceptions.contains(instruction);
        }
    }

    private record Query(Method method, List<Object> arguments) {
        @Nullable
        Object askSchema(Schema schema) {
            try {
                return method.invoke(schema, arguments.toArray());
            } catch (InvocationTargetException e) {
                Throwables.throwIfUnchecked(e.getTargetException());
                throw new IllegalStateException(method + " threw a checked exception", e);
            } catch (IllegalAccessException e) {
                throw new LinkageError(method + " is not public", e);
            }
        }
    }

    private record Entry(Map<Query, @Nullable Object> answers, Result result) {
        boolean holdsFor(Schema schema) {
            return answers.entrySet().stream()
                    .allMatch(answer -> Objects.equals(answer.getKey().askSchema(schema), answer.getValue()));
        }
    }

    private FlowCache() {}

    /**
     * As {@link InputFlow#analyzeMethods}. Callers must not modify the result.
     *
     * @param isProbed must give one answer for all instructions outside the methods that {@code mapper} reaches
     */
    public static Result analyzeMethods(
            ClassHierarchy hierarchy, MapperAnalysis mapper, Schema schema, Predicate<AbstractInsnNode> isProbed)
            throws AnalyzerException {
        Cache<Key, List<Entry>> entriesByKey = ENTRIES.asMap()
                .computeIfAbsent(
                        hierarchy,
                        _ -> CacheBuilder.newBuilder()
                                .maximumSize(MAX_KEYS_PER_CODE)
                                .build());
        Key key = createKey(mapper, isProbed);
        List<Entry> entries = Objects.requireNonNullElse(entriesByKey.getIfPresent(key), List.of());
        for (Entry entry : entries) {
            if (entry.holdsFor(schema)) {
                return entry.result();
            }
        }
        Map<Query, @Nullable Object> answers = new HashMap<>();
        Schema recorder = Reflection.newProxy(Schema.class, (_, method, arguments) -> {
            Query query = new Query(method, arguments == null ? List.of() : Arrays.asList(arguments));
            if (!answers.containsKey(query)) {
                answers.put(query, query.askSchema(schema));
            }
            return answers.get(query);
        });
        Result result = InputFlow.analyzeMethods(hierarchy, key.mapper(), recorder, key::isProbed);
        entriesByKey.put(
                key,
                Stream.concat(Stream.of(new Entry(answers, result)), entries.stream())
                        .limit(MAX_SCHEMAS_PER_KEY)
                        .toList());
        return result;
    }

    private static Key createKey(MapperAnalysis mapper, Predicate<AbstractInsnNode> isProbed) {
        boolean isProbedByDefault = isProbed.test(new LabelNode());
        Set<AbstractInsnNode> exceptions = new HashSet<>();
        for (JobMethod method : mapper.reachedMethods()) {
            for (AbstractInsnNode instruction : method.node().instructions) {
                if (isProbed.test(instruction) != isProbedByDefault) {
                    exceptions.add(instruction);
                }
            }
        }
        return new Key(mapper, isProbedByDefault, exceptions);
    }
}
