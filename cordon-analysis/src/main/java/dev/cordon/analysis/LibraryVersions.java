package dev.cordon.analysis;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.cordon.jvm.HadoopClassPath;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The versions of parser libraries that a test compares with their stand-ins and models. No other version is replaced. */
final class LibraryVersions {
    /** The package of each library, and a class that all its versions have. */
    private static final Map<String, String> MAIN_CLASSES =
            Map.of(HadoopClassPath.COMMONS_CSV, "CSVFormat", "com/opencsv/", "CSVParser", "com/google/gson/", "Gson");

    /** Hashes of the packages' class files. The engine's own versions are not job code. */
    private static final Map<String, String> TESTED_VERSIONS = Map.of(
            "commons-csv-1.10.0", "3661824d1f11003796a9fdbc01e09c020e16670157d5993b549295072fac43d1",
            "commons-csv-1.11.0", "073b78fbfd7ca4d06ba7853b990d90f42e2a3a92a0b8e2a7469e800a1de52a8c",
            "commons-csv-1.12.0", "57e588ec6c7e25d9f4c0ad485ce9e0e0296fd2084078f46ad934db0d06b33a6b",
            "commons-csv-1.13.0", "f304a54bf91c5a2d84634daad5126b86b5c0f62b18238af98b18ac26b06e749f",
            "commons-csv-1.14.0", "9d288b2729ed8a7d31d1e1e87a7b7dc7bf0030d6140710991feebe7542801ef6",
            "opencsv-5.5.2", "68c7e8fab65bef1c8b089c37e59d35ef79cda9076336bcbca4551a4c71b07354",
            "opencsv-5.7.1", "5dd7ddbec69efcefc11dbffb71a530b609a5e86dfb0f6cf10f2704efdeb0f954",
            "opencsv-5.9", "a39d6b30d71c280aa40b2c5b6ea787c9e67925252c3eb172ab2c8b22aa0a83c2",
            "opencsv-5.12.0", "4bdf275859f61d3dd71d329ec75f6cf32c7e7f994b579a37acd82203075e6fa3");

    private LibraryVersions() {}

    /** Returns the packages of which {@code classFiles} hold a version that no test covers. */
    static Set<String> listUntestedPackages(Map<String, byte[]> classFiles) {
        return MAIN_CLASSES.keySet().stream()
                .filter(prefix -> classFiles.containsKey(prefix + MAIN_CLASSES.get(prefix))
                        && !TESTED_VERSIONS.containsValue(hashPackage(classFiles, prefix)))
                .collect(Collectors.toUnmodifiableSet());
    }

    private static String hashPackage(Map<String, byte[]> classFiles, String prefix) {
        Hasher hasher = Hashing.sha256().newHasher();
        classFiles.entrySet().stream()
                .filter(entry -> entry.getKey().startsWith(prefix))
                .sorted(Map.Entry.comparingByKey())
                .forEach(entry -> hasher.putBytes(entry.getValue()));
        return hasher.hash().toString();
    }
}
