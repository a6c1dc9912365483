package dev.cordon.trusted.plan;

import com.google.protobuf.ByteString;
import dev.cordon.format.BlockView;
import dev.cordon.format.ColumnFacts;
import dev.cordon.format.ColumnVector;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.residue.Assumption;
import dev.cordon.runtime.BlockMapper;
import dev.cordon.runtime.CombinerRejectedException;
import dev.cordon.runtime.EmissionBatch;
import dev.cordon.runtime.JobRuntime;
import dev.cordon.runtime.LoadedJob;
import dev.cordon.runtime.hadoop.JobExecution;
import dev.cordon.runtime.map.Residues;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a mapper on the first rows of a sanitized block, so that a plan depends on no withheld value. */
final class MapperProbe {
    private static final Logger LOG = LoggerFactory.getLogger(MapperProbe.class);
    private static final int ROW_COUNT = 24;
    private static final long TIMEOUT_SECONDS = 5;

    record Outcome(BitSet columnsRead, boolean defersEveryRow, boolean rejectsCombiner, List<Assumption> assumptions) {}

    private final AnalyzingPlanner.SanitizedBlocks blocks;
    private String openBlobId = "";
    private @Nullable BlockView openRows;

    MapperProbe(AnalyzingPlanner.SanitizedBlocks blocks) {
        this.blocks = blocks;
    }

    /** Returns nothing if the job fails on these rows; its map tasks then decide. Jobs share the decoded columns. */
    synchronized Optional<Outcome> runMapper(LoadedJob job, boolean combines, Block block) throws IOException {
        if (openRows == null || !openBlobId.equals(block.getBlobId())) {
            openRows = new FirstRows(blocks.openSanitized(block));
            openBlobId = block.getBlobId();
        }
        BlockView rows = openRows;
        JobExecution execution =
                new JobExecution(job.configuration().getClassLoader(), OutputStream.nullOutputStream());
        CompletableFuture<Boolean> finished = new CompletableFuture<>();
        finished.completeOnTimeout(false, TIMEOUT_SECONDS, TimeUnit.SECONDS).thenAccept(inTime -> {
            if (!inTime) {
                execution.cancel();
            }
        });
        try {
            return Optional.of(execution.call(() -> mapRows(new JobRuntime(job, combines), combines, rows)));
        } catch (Exception | LinkageError | StackOverflowError | OutOfMemoryError e) {
            LOG.info("A probe ended with {}", e.getClass().getName());
            return Optional.empty();
        } finally {
            finished.complete(true);
        }
    }

    private static Outcome mapRows(JobRuntime job, boolean combines, BlockView rows) throws IOException {
        BlockMapper mapper = job.acquireMapper();
        EmissionBatch batch = new EmissionBatch();
        ByteString residue = mapper.mapSanitized(rows, batch);
        boolean rejectsCombiner = false;
        try {
            if (combines) {
                job.getShuffle().encodePartial(0, batch);
            }
        } catch (CombinerRejectedException e) {
            rejectsCombiner = true;
        }
        return new Outcome(
                mapper.getColumnsRead(),
                mapper.getDeferredRowCount() == ROW_COUNT,
                rejectsCombiner,
                Residues.decode(residue).getAssumptionsList());
    }

    private record FirstRows(BlockView block) implements BlockView {
        @Override
        public int getRowCount() {
            return Math.min(ROW_COUNT, block.getRowCount());
        }

        @Override
        public int getColumnCount() {
            return block.getColumnCount();
        }

        @Override
        public int getDelimiter() {
            return block.getDelimiter();
        }

        @Override
        public ColumnFacts getFacts(int columnIndex) {
            return block.getFacts(columnIndex);
        }

        @Override
        public int[] getWithheldRows(int columnIndex) {
            int[] rows = block.getWithheldRows(columnIndex);
            int index = Arrays.binarySearch(rows, ROW_COUNT);
            return Arrays.copyOf(rows, index < 0 ? -index - 1 : index);
        }

        @Override
        public ColumnVector getColumn(int columnIndex) {
            return block.getColumn(columnIndex);
        }
    }
}
