package dev.cordon.runtime.job;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.cordon.analysis.JobCode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TimeZone;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.DoubleBinaryOperator;
import java.util.stream.Stream;

/**
 * Digests of the parts of the JDK and the processor that can make two machines compute different results. Library
 * code may use the zone rules and the locale data, so every job is compared on them. It is compared only on the
 * {@code Math} functions that its classes name, so machines with unlike processors share most work.
 */
public final class ComputeEnvironment {
    private static final String BASE = "the Java version, time zone, locale and charset";
    private static final String ZONE_RULES = "the time zone rules";
    private static final String LOCALE_DATA = "the locale data";

    /** Different implementations disagree on several arguments in a hundred. */
    private static final int SAMPLE_COUNT = 4096;

    /** Java lets these differ from their StrictMath counterparts. */
    private static final Map<String, DoubleBinaryOperator> MATH_FUNCTIONS = Map.ofEntries(
            Map.entry("sin", (x, _) -> Math.sin(x)),
            Map.entry("cos", (x, _) -> Math.cos(x)),
            Map.entry("tan", (x, _) -> Math.tan(x)),
            Map.entry("asin", (x, _) -> Math.asin(x)),
            Map.entry("acos", (x, _) -> Math.acos(x)),
            Map.entry("atan", (x, _) -> Math.atan(x)),
            Map.entry("sinh", (x, _) -> Math.sinh(x)),
            Map.entry("cosh", (x, _) -> Math.cosh(x)),
            Map.entry("tanh", (x, _) -> Math.tanh(x)),
            Map.entry("exp", (x, _) -> Math.exp(x)),
            Map.entry("expm1", (x, _) -> Math.expm1(x)),
            Map.entry("log", (x, _) -> Math.log(x)),
            Map.entry("log10", (x, _) -> Math.log10(x)),
            Map.entry("log1p", (x, _) -> Math.log1p(x)),
            Map.entry("cbrt", (x, _) -> Math.cbrt(x)),
            Map.entry("atan2", Math::atan2),
            Map.entry("hypot", Math::hypot),
            Map.entry("pow", (x, y) -> Math.pow(Math.abs(x), y)));

    private static final Map<String, Long> DIGESTS = new ConcurrentHashMap<>();

    private ComputeEnvironment() {}

    /** Returns this process's digest of each part that {@code code} may depend on, by the part's description. */
    public static Map<String, Long> describe(JobCode code) {

        Map<String, Long> digests = new TreeMap<>();
        List.of(BASE, ZONE_RULES, LOCALE_DATA).forEach(part -> digests.put(part, getDigest(part)));
        for (String function : MATH_FUNCTIONS.keySet()) {
            if (code.containsString("java/lang/Math") && code.containsString(function)) {
                digests.put("Math." + function, getDigest("Math." + function));
            }
        }
        return digests;
    }

    /** Returns this process's digest of every part. */
    public static Map<String, Long> describeAll() {
        Map<String, Long> digests = new TreeMap<>();
        Stream.concat(
                        Stream.of(BASE, ZONE_RULES, LOCALE_DATA),
                        MATH_FUNCTIONS.keySet().stream().map("Math."::concat))
                .forEach(part -> digests.put(part, getDigest(part)));
        return digests;
    }

    /** Returns the parts in which this process differs from {@code expectedDigests}. */
    public static Optional<String> findDifference(Map<String, Long> expectedDigests) {
        return expectedDigests.entrySet().stream()
                .filter(expected -> getDigest(expected.getKey()) != expected.getValue())
                .map(Map.Entry::getKey)
                .reduce((first, second) -> first + " and in " + second);
    }

    private static long getDigest(String part) {
        return DIGESTS.computeIfAbsent(part, ComputeEnvironment::computeDigest);
    }

    private static long computeDigest(String part) {
        Hasher hasher = Hashing.murmur3_128().newHasher();
        switch (part) {
            case BASE ->
                hasher.putInt(Runtime.version().feature())
                        .putUnencodedChars(TimeZone.getDefault().getID() + " " + Locale.getDefault() + " "
                                + Charset.defaultCharset() + System.lineSeparator());
            case ZONE_RULES -> hasher.putBytes(readZoneRules());
            case LOCALE_DATA -> hasher.putUnencodedChars(formatSamples());
            default -> {
                DoubleBinaryOperator function = MATH_FUNCTIONS.get(part.replace("Math.", ""));
                // Random's sequence is the same in every JDK.
                Random random = new Random(0);
                for (int index = 0; function != null && index < SAMPLE_COUNT; index++) {
                    double x = Math.scalb(random.nextDouble() - 0.25, random.nextInt(12) - 3);
                    hasher.putLong(Double.doubleToLongBits(function.applyAsDouble(x, 8 * random.nextDouble() - 4)));
                }
            }
        }
        return hasher.hash().asLong();
    }

    private static byte[] readZoneRules() {
        try {
            return Files.readAllBytes(Path.of(System.getProperty("java.home"), "lib", "tzdb.dat"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A release of the JDK has one version of the locale data, but an image may omit most of it, or prefer the host's. */
    private static String formatSamples() {
        return ModuleLayer.boot().findModule("jdk.localedata").isPresent()
                + System.getProperty("java.locale.providers", "CLDR")
                + String.format("%,.2f %tA %<tB", -1234567.891, LocalDate.EPOCH);
    }
}
