package dev.cordon.analysis.mapper;

import dev.cordon.protocol.untrusted.FirstRecordFlag;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.FieldInsnNode;

/** Finds the boolean fields that have one known value after any record, so that only a split's first record sees another. */
final class FirstRecordFlags implements Opcodes {
    private FirstRecordFlags() {}

    /** Returns the flags among the stale reads of {@code flow}, which has followed {@code record}. */
    static Map<Location, FirstRecordFlag> findFlags(StateFlow flow, Site record, HeapObject mapper, Set<Site> sites) {
        Map<Location, FirstRecordFlag> flags = new LinkedHashMap<>();
        for (Location location : List.copyOf(flow.getStaleReads().keySet())) {
            int dotIndex = location.slot.lastIndexOf('.');
            if (dotIndex < 0 || (location.object != null && location.object != mapper)) {
                continue;
            }
            for (boolean value : new boolean[] {false, true}) {
                if (sites.stream().allMatch(site -> isFlagAccess(site, location, value))
                        && flow.alwaysSetsFlag(record, location, value)) {
                    flags.put(
                            location,
                            FirstRecordFlag.newBuilder()
                                    .setClassName(
                                            location.slot.substring(0, dotIndex).replace('/', '.'))
                                    .setFieldName(location.slot.substring(dotIndex + 1))
                                    .setValue(value)
                                    .build());
                }
            }
        }
        return flags;
    }

    /** Whether the site leaves {@code location} alone, initializes it, or is a record's read or store of {@code value}. */
    private static boolean isFlagAccess(Site site, Location location, boolean value) {
        boolean writes = site.writes.contains(location);
        if (!(writes || site.reads.contains(location))
                || site.getPhase() == Phase.SETUP
                || site.invocation.root.equals(location.owner)) {
            return true;
        }
        return site.getPhase() == Phase.RECORD
                && site.instruction instanceof FieldInsnNode field
                && field.desc.equals("Z")
                && (!writes || field.getPrevious().getOpcode() == (value ? ICONST_1 : ICONST_0));
    }
}
