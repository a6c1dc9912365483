package dev.cordon.bench;

import dev.cordon.bench.data.DataSpec;
import dev.cordon.bench.data.Profile;
import dev.cordon.bench.night.ClinicWorkload;
import dev.cordon.bench.night.EncountersWorkload;
import dev.cordon.bench.night.WarehouseWorkload;
import dev.cordon.bench.night.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import picocli.CommandLine.TypeConversionException;

/** The options that choose the benchmark's data, as a picocli mixin. */
@SuppressWarnings("NullAway.Init")
final class DataOptions {
    /** Keeps the eight-digit patient IDs distinct. */
    private static final long MAX_ENCOUNTER_COUNT = 200_000_000;

    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    @Option(
            names = "--profile",
            converter = ProfileConverter.class,
            description = "wide (the default), narrow, clinic or warehouse.")
    private String profile = "wide";

    @Option(
            names = "--rows",
            required = true,
            description = "The number of rows; for clinic and warehouse, of encounters.")
    private long rowCount;

    @Option(
            names = "--vocabulary",
            paramLabel = "DIRECTORY",
            description = "For clinic and warehouse: real names, diagnoses and notes. Default: invented ones.")
    private @Nullable Path vocabularyDirectory;

    @Option(names = "--seed", description = "The same seed gives the same bytes. Default: ${DEFAULT-VALUE}.")
    private long seed = 1;

    @Option(
            names = "--withheld-notes",
            paramLabel = "SHARE",
            description = "The share of notes that name their patient. Default: ${DEFAULT-VALUE}.")
    private double withheldNoteShare = DataSpec.DEFAULT_WITHHELD_NOTE_SHARE;

    boolean isClinic() {
        return profile.equals("clinic");
    }

    boolean isWarehouse() {
        return profile.equals("warehouse");
    }

    Workload toWorkload() throws IOException {
        if (!isClinic() && !isWarehouse()) {
            return new EncountersWorkload(toSpec());
        }
        if (rowCount < 1 || rowCount > MAX_ENCOUNTER_COUNT) {
            throw new ParameterException(
                    command.commandLine(), "--rows must be between 1 and " + MAX_ENCOUNTER_COUNT + ", not " + rowCount);
        }
        return isWarehouse()
                ? WarehouseWorkload.create(rowCount, seed, vocabularyDirectory)
                : new ClinicWorkload(rowCount, seed, vocabularyDirectory);
    }

    DataSpec toSpec() {
        if (isClinic() || isWarehouse()) {
            throw new ParameterException(command.commandLine(), "these options need --profile wide or narrow");
        }
        try {
            return new DataSpec(Profile.valueOf(profile.toUpperCase(Locale.ROOT)), rowCount, seed, withheldNoteShare);
        } catch (IllegalArgumentException e) {
            throw new ParameterException(command.commandLine(), e.getMessage());
        }
    }

    static final class ProfileConverter implements ITypeConverter<String> {
        @Override
        public String convert(String name) {
            String profile = name.toLowerCase(Locale.ROOT);
            if (!List.of("wide", "narrow", "clinic", "warehouse").contains(profile)) {
                throw new TypeConversionException("expected wide, narrow, clinic or warehouse, not '" + name + "'");
            }
            return profile;
        }
    }
}
