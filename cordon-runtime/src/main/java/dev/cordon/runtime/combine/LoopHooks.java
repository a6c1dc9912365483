package dev.cordon.runtime.combine;

import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** What a rewritten loop calls before it reads. The same loop may also run over other iterators. */
public final class LoopHooks {
    private LoopHooks() {}

    /** Says that the next call of {@code hasNext} or {@code next} on {@code iterator} is one that the proof covers. */
    public static void announceRead(@Nullable Object iterator) {
        if (iterator instanceof CombinedGroups groups) {
            groups.announceRead();
        }
    }

    public static int updateLocal(Iterator<?> iterator, int current, int sumIndex) {
        return (int) updateLocal(iterator, (long) current, sumIndex);
    }

    public static long updateLocal(Iterator<?> iterator, long current, int sumIndex) {
        return iterator instanceof CombinedGroups groups && groups.sums.needsUpdate(sumIndex)
                ? groups.sums.update(sumIndex, current, groups.hasNextValue())
                : current;
    }

    public static float updateLocal(Iterator<?> iterator, float current, int sumIndex) {
        return (float) updateLocal(iterator, (double) current, sumIndex);
    }

    public static double updateLocal(Iterator<?> iterator, double current, int sumIndex) {
        return iterator instanceof CombinedGroups groups && groups.sums.needsUpdate(sumIndex)
                ? groups.sums.update(sumIndex, current, groups.hasNextValue())
                : current;
    }

    public static @Nullable Object updateLocal(Iterator<?> iterator, @Nullable Object current, int sumIndex) {
        return iterator instanceof CombinedGroups groups && groups.sums.needsUpdate(sumIndex)
                ? groups.sums.updateBoxed(sumIndex, current, groups.hasNextValue())
                : current;
    }

    public static void updateMember(Iterator<?> iterator, @Nullable Object root, int sumIndex) {
        if (iterator instanceof CombinedGroups groups && groups.sums.needsUpdate(sumIndex)) {
            groups.sums.updateMember(sumIndex, root, groups.hasNextValue());
        }
    }
}
