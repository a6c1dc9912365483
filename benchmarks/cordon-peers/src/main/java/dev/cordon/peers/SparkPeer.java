package dev.cordon.peers;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import org.apache.spark.sql.SparkSession;

/** The jobs ported to Spark RDDs over Parquet, in one warm session. */
final class SparkPeer implements Peer {
    private final SparkPorts ports;

    SparkPeer(Path data, Path work, int threadCount) throws IOException, SQLException {
        Path table = ParquetTable.getOrWrite(data, work);
        SparkSession session = SparkSession.builder()
                .master("local[" + threadCount + "]")
                .config("spark.ui.enabled", false)
                .config("spark.log.level", "ERROR")
                .config("spark.driver.host", "127.0.0.1")
                .config("spark.driver.bindAddress", "127.0.0.1")
                .config("spark.local.dir", work.resolve("spark").toString())
                .config("spark.serializer", "org.apache.spark.serializer.KryoSerializer")
                .config("spark.kryo.referenceTracking", false)
                .config("spark.hadoop.fs.file.impl", ForkFreeFileSystem.class.getName())
                .config("spark.hadoop.mapreduce.fileoutputcommitter.algorithm.version", 2)
                .config("spark.default.parallelism", 2L * threadCount)
                .getOrCreate();
        ports = new SparkPorts(session.read().parquet(table.toString()), data.resolve("facilities"));
    }

    @Override
    public boolean runJob(JobRequest request) throws IOException {
        ports.createOutput(request.getSimpleClassName(), request.getParameters())
                .saveAsTextFile(request.output().toString());
        return true;
    }
}
