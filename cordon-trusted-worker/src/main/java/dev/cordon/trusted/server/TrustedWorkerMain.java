package dev.cordon.trusted.server;

import dev.cordon.protocol.node.Provenance;
import dev.cordon.protocol.task.Isolation;
import dev.cordon.protocol.transport.NodeProcess;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.runtime.sample.WarmUp;
import dev.cordon.storage.hadoop.AccessListener;
import dev.cordon.storage.hadoop.CordonFileSystem;
import dev.cordon.trusted.WorkerContext;
import dev.cordon.trusted.audit.AccessCopyService;
import dev.cordon.trusted.audit.HistoryWitness;
import dev.cordon.trusted.batch.BatchProcesses;
import dev.cordon.trusted.blob.BlobService;
import dev.cordon.trusted.ingest.IngestService;
import dev.cordon.trusted.ingest.SanitizedBlockService;
import dev.cordon.trusted.ingest.WorkerDictionary;
import dev.cordon.trusted.plan.AnalyzingPlanner;
import dev.cordon.trusted.task.JobProcessMain;
import dev.cordon.trusted.task.TaskRunner;
import java.io.IOException;
import java.nio.file.Path;

/** The trusted worker process. */
public final class TrustedWorkerMain {
    private static final int WARM_UP_ROUND_COUNT = 2;

    private TrustedWorkerMain() {}

    public static void main(String[] arguments) {
        NodeProcess.run(arguments, (_, transport) -> {
            NodeProcess.haltOnShutdown();
            JobProcessMain.initializeProcess(Isolation.ISOLATION_SHARED);
            startWorker(transport);
            WarmUp.start(pause -> TrustedSamples.runRounds(
                    WARM_UP_ROUND_COUNT, Path.of(System.getProperty("java.io.tmpdir")), pause));
        });
    }

    /** Starts a worker in this process. Closing the context also closes {@code transport}. */
    public static WorkerContext startWorker(Transport transport) throws IOException {
        transport.replicateRevocations();
        WorkerContext context = new WorkerContext(transport);
        CordonFileSystem.install(context.getStorage(), AccessListener.NONE);
        BlobService.register(context);
        HistoryWitness witness = HistoryWitness.register(context);
        AccessCopyService.register(context, witness);
        BatchProcesses.register(context);
        WorkerDictionary dictionary = new WorkerDictionary(context);
        IngestService.register(context, dictionary);
        SanitizedBlockService.register(context, dictionary, witness);
        Provenance provenance = Provenance.read(context.getConfig());
        TaskRunner.register(
                context,
                verdicts -> new AnalyzingPlanner(
                        provenance,
                        dictionary::getDictionarySince,
                        new StoredPlanningFiles(context.getStorage(), dictionary),
                        verdicts));
        context.start();
        return context;
    }
}
