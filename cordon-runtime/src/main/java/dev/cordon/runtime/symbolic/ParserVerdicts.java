package dev.cordon.runtime.symbolic;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import dev.cordon.protocol.verdict.ParserCallKey;
import dev.cordon.protocol.verdict.ParserVerdict;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows of original blocks, which are immutable, that each parser misreads. All jobs of the process share them. */
public final class ParserVerdicts {
    private static final int MAX_BYTES = 64 << 20;
    private static final int BYTES_PER_VERDICT = 512;
    private static final int MAX_UNSENT_BLOCKS = 1024;

    private static final Cache<ParserCallKey, BitSet> VERDICTS = Caffeine.newBuilder()
            .maximumWeight(MAX_BYTES)
            .<ParserCallKey, BitSet>weigher((_, rows) -> BYTES_PER_VERDICT + rows.size() / Byte.SIZE)
            .executor(Runnable::run)
            .build();
    private static final Cache<String, List<ParserVerdict>> UNSENT_BY_BLOB_ID = Caffeine.newBuilder()
            .maximumSize(MAX_UNSENT_BLOCKS)
            .executor(Runnable::run)
            .build();

    /** One for each worker of this process. */
    private static final List<Store> STORES = new CopyOnWriteArrayList<>();

    /** Keeps verdicts beyond the process. A value is the result of {@link BitSet#toByteArray}. */
    public interface Store {
        byte @Nullable [] findMisreadRows(ParserCallKey key);

        void putMisreadRows(ParserCallKey key, byte[] rows);
    }

    private ParserVerdicts() {}

    public static void addStore(Store store) {
        STORES.add(store);
    }

    public static void removeStore(Store store) {
        STORES.remove(store);
    }

    /** Adds what another worker has computed. */
    public static void addVerdict(ParserVerdict verdict) {
        VERDICTS.put(verdict.getKey(), BitSet.valueOf(verdict.getMisreadRows().toByteArray()));
    }

    /** Returns the verdicts on a block that this process has computed since the last call. */
    public static List<ParserVerdict> takeNewVerdicts(String blobId) {
        return Objects.requireNonNullElse(UNSENT_BY_BLOB_ID.asMap().remove(blobId), List.of());
    }

    /** Callers must not modify the set. {@code verification} runs job code, and so under no lock. */
    static BitSet getMisreadRows(ParserCallKey key, Supplier<BitSet> verification) {
        BitSet rows = VERDICTS.getIfPresent(key);
        if (rows == null) {
            rows = loadMisreadRows(key);
        }
        if (rows == null) {
            rows = verification.get();
            VERDICTS.put(key, rows);
            for (Store store : STORES) {
                store.putMisreadRows(key, rows.toByteArray());
            }
            ParserVerdict verdict = ParserVerdict.newBuilder()
                    .setKey(key)
                    .setMisreadRows(ByteString.copyFrom(rows.toByteArray()))
                    .build();
            UNSENT_BY_BLOB_ID
                    .asMap()
                    .merge(
                            key.getBlobId(),
                            List.of(verdict),
                            (first, second) -> Stream.concat(first.stream(), second.stream())
                                    .toList());
        }
        return rows;
    }

    private static @Nullable BitSet loadMisreadRows(ParserCallKey key) {
        for (Store store : STORES) {
            if (store.findMisreadRows(key) instanceof byte[] bytes) {
                BitSet rows = BitSet.valueOf(bytes);
                VERDICTS.put(key, rows);
                return rows;
            }
        }
        return null;
    }
}
