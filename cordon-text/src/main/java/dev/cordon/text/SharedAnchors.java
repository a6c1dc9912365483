package dev.cordon.text;

import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The anchors that the patterns of a task have in the texts of a round. Where enough patterns have followed the one that
 * searches a text first, a {@link GramIndex} finds the anchors of all at once.
 */
final class SharedAnchors {
    private static final int MAX_MEMBER_COUNT = Long.SIZE;
    /** A pass of the index costs as much as this many probes. */
    private static final int SCAN_PROBE_COUNT = 12;

    private static final int TEXT_BYTES = 1024;

    private final RoundCache cache;
    private final Map<Prefilter, Member> members = new IdentityHashMap<>();
    private final Map<String, TextAnchors> texts = new HashMap<>();
    private @Nullable GramIndex index;

    private static final class Member {
        final Prefilter prefilter;
        final int ordinal;
        /** In the index, or -1. */
        int scanIndex = -1;

        boolean isOffered;
        /** The texts that it searched first, and the probes that all searches of those would take. */
        long firstCount;

        long probeCount;

        Member(Prefilter prefilter, int ordinal) {
            this.prefilter = prefilter;
            this.ordinal = ordinal;
        }
    }

    private static final class TextAnchors {
        final Member first;
        final int[] @Nullable [] byMember = new int[MAX_MEMBER_COUNT][];
        int[][] byScanIndex = {};
        /** One bit for each member that has searched the text. */
        long searchers;

        TextAnchors(Member first) {
            this.first = first;
        }
    }

    SharedAnchors(RoundCache cache) {
        this.cache = cache;
    }

    void clearTexts() {
        texts.clear();
    }

    /** As {@link Prefilter#probeText}. Nobody may modify the result. */
    int @Nullable [] listAnchors(Prefilter prefilter, String text) {
        Member member = members.get(prefilter);
        if (member == null && members.size() < MAX_MEMBER_COUNT) {
            member = new Member(prefilter, members.size());
            members.put(prefilter, member);
        }
        TextAnchors known = member == null ? null : findText(member, text);
        if (member == null || known == null) {
            return prefilter.probeText(text);
        }
        if ((known.searchers & 1L << member.ordinal) == 0) {
            known.searchers |= 1L << member.ordinal;
            known.first.probeCount += member.isOffered && member.scanIndex < 0 ? 0 : prefilter.getProbeCost();
            boolean isScanned = member.scanIndex >= 0 && member.scanIndex < known.byScanIndex.length;
            int[] anchors = isScanned ? known.byScanIndex[member.scanIndex] : prefilter.probeText(text);
            known.byMember[member.ordinal] = anchors;
            cache.chargeBytes(isScanned || anchors == null ? 0 : (long) Integer.BYTES * anchors.length);
        }
        return known.byMember[member.ordinal];
    }

    private @Nullable TextAnchors findText(Member member, String text) {
        TextAnchors known = texts.get(text);
        if (known == null && cache.hasBudget()) {
            known = new TextAnchors(member);
            texts.put(text, known);
            cache.chargeBytes(TEXT_BYTES + text.length());
            if (member.probeCount > SCAN_PROBE_COUNT * ++member.firstCount) {
                known.byScanIndex = updateIndex().listAnchors(text);
                for (int[] anchors : known.byScanIndex) {
                    cache.chargeBytes((long) Integer.BYTES * anchors.length);
                }
            }
        }
        return known;
    }

    private GramIndex updateIndex() {
        GramIndex current = index != null ? index : new GramIndex();
        index = current;
        for (Member member : members.values()) {
            if (!member.isOffered) {
                member.isOffered = true;
                member.scanIndex = current.addPrefilter(member.prefilter);
            }
        }
        return current;
    }
}
