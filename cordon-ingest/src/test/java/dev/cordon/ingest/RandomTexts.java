package dev.cordon.ingest;

import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Seeded texts that are dense in the cases of a rule. */
public final class RandomTexts {
    private RandomTexts() {}

    /** Returns {@code count} texts, each of 1 to {@code maxPartCount} of the {@code parts}, which a bar separates. */
    public static List<String> generateTexts(int count, int maxPartCount, String parts) {
        Random random = new Random(1);
        String[] choices = parts.split("\\|", -1);
        return Stream.generate(() -> {
                    StringBuilder text = new StringBuilder();
                    for (int remaining = 1 + random.nextInt(maxPartCount); remaining > 0; remaining--) {
                        text.append(choices[random.nextInt(choices.length)]);
                    }
                    return text.toString();
                })
                .limit(count)
                .toList();
    }
}
