package dev.cordon.runtime.hadoop;

import com.google.common.collect.MapMaker;
import java.lang.invoke.CallSite;
import java.lang.invoke.ConstantCallSite;
import java.lang.invoke.LambdaConversionException;
import java.lang.invoke.LambdaMetafactory;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleInfo;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Member;
import java.util.Map;

/** Lets job code use a guarded method handle as a direct one. Each public method replaces the JDK's of the same name. */
public final class GuardedHandles {
    private static final int TARGET_INDEX = 1;
    /** A guarded handle references its target. A strong value would retain the job's class loader. */
    private static final Map<MethodHandle, MethodHandle> TARGETS =
            new MapMaker().weakKeys().weakValues().makeMap();

    private GuardedHandles() {}

    /** Returns a handle that passes its arguments to {@code check}, and then to {@code target}. */
    static MethodHandle addCheck(MethodHandle target, MethodHandle check) {
        MethodHandle guarded = MethodHandles.foldArguments(
                        MethodHandles.exactInvoker(target.type()).bindTo(target), check)
                .withVarargs(target.isVarargsCollector());
        TARGETS.put(guarded, target);
        return guarded;
    }

    public static MethodHandleInfo revealDirect(MethodHandles.Lookup lookup, MethodHandle handle) {
        return lookup.revealDirect(TARGETS.getOrDefault(handle, handle));
    }

    public static <T extends Member> T reflectAs(Class<T> expected, MethodHandle handle) {
        return MethodHandles.reflectAs(expected, TARGETS.getOrDefault(handle, handle));
    }

    public static CallSite metafactory(
            MethodHandles.Lookup caller,
            String name,
            MethodType factoryType,
            MethodType interfaceType,
            MethodHandle handle,
            MethodType dynamicType)
            throws LambdaConversionException {
        return altMetafactory(caller, name, factoryType, interfaceType, handle, dynamicType, 0);
    }

    /** The lambda captures a guarded handle and invokes it, so that each call is checked. */
    public static CallSite altMetafactory(
            MethodHandles.Lookup caller, String name, MethodType factoryType, Object... arguments)
            throws LambdaConversionException {
        if (!(arguments[TARGET_INDEX] instanceof MethodHandle handle) || !TARGETS.containsKey(handle)) {
            return LambdaMetafactory.altMetafactory(caller, name, factoryType, arguments);
        }
        // A bound receiver may have a subtype, which the invoker must declare exactly.
        MethodType type = handle.type()
                .dropParameterTypes(0, factoryType.parameterCount())
                .insertParameterTypes(0, factoryType.parameterList());
        Object[] invokerArguments = arguments.clone();
        invokerArguments[TARGET_INDEX] = MethodHandles.exactInvoker(type);
        CallSite site = LambdaMetafactory.altMetafactory(
                caller, name, factoryType.insertParameterTypes(0, MethodHandle.class), invokerArguments);
        return new ConstantCallSite(site.getTarget().bindTo(handle.asType(type)));
    }
}
