package dev.cordon.runtime.map;

import dev.cordon.protocol.untrusted.MapperTraits;
import dev.cordon.runtime.hadoop.JobConfigurations;
import dev.cordon.runtime.hadoop.LoadedJob;
import dev.cordon.runtime.input.InputAdapter;
import java.util.Objects;
import java.util.function.Supplier;
import org.apache.hadoop.mapred.JobConf;
import org.jspecify.annotations.Nullable;

/** Creates one thread's mappers from rewritten or from unmodified classes, and keeps one that is ready for records. */
final class MapperSource {
    private final LoadedJob job;
    private final Supplier<ClassLoader> loaders;
    private @Nullable JobConf configuration;
    private @Nullable JobConf mapperConfiguration;
    private @Nullable MapperInstance ready;
    private @Nullable MapperSource second;

    /** {@code loaders} returns a new loader each time if the mapper has mutable static fields. */
    MapperSource(LoadedJob job, Supplier<ClassLoader> loaders) {
        this.job = job;
        this.loaders = loaders;
    }

    /** The source of the mapper that an {@link OrderCheck} compares with this one's. It has its own class loader. */
    MapperSource getSecondSource() {
        if (second == null) {
            second = new MapperSource(job, loaders);
        }
        return second;
    }

    MapperTraits getTraits() {
        return job.mapperTraits();
    }

    InputAdapter selectInput() {
        return InputAdapter.select(job.configuration());
    }

    /** Returns a mapper that is not set up yet. */
    MapperInstance createMapper() throws ReflectiveOperationException {
        ClassLoader loader = loaders.get();
        if (configuration == null || configuration.getClassLoader() != loader) {
            configuration = JobConfigurations.copy(job.configuration(), loader);
            mapperConfiguration = PlannedConfiguration.restrictReads(configuration);
        }
        SetupFiles.startReplay(job);
        return new MapperInstance(configuration, Objects.requireNonNull(mapperConfiguration));
    }

    /** Returns a mapper after its setup, whose emissions and counts are dropped. */
    MapperInstance createReadyMapper() throws Throwable {
        MapperInstance mapper = createMapper();
        mapper.setUp();
        mapper.passFirstRecord(job.mapperTraits());
        mapper.discardSetupCounters();
        return mapper;
    }

    MapperInstance getReadyMapper() throws Throwable {
        if (ready == null) {
            ready = createReadyMapper();
        }
        Thread.currentThread().setContextClassLoader(ready.configuration.getClassLoader());
        return ready;
    }

    void setReadyMapper(MapperInstance mapper) {
        ready = mapper;
    }

    void discardReadyMapper() {
        second = null;
        ready = null;
    }
}
