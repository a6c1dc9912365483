package dev.cordon.runtime.hadoop;

import dev.cordon.analysis.JobCode;
import dev.cordon.protocol.untrusted.MapperTraits;
import org.apache.hadoop.mapred.JobConf;

/**
 * A job as either pool holds it. In the untrusted pool, {@code code} and {@code configuration} hold only what the
 * code check let out.
 *
 * @param configuration shared and never modified; its class loader defines the job's unmodified classes. Copy it
 *     before handing it to job code.
 */
public record LoadedJob(JobCode code, JobConf configuration, MapperTraits mapperTraits) {}
