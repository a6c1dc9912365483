package dev.cordon.untrusted.member;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.cordon.protocol.link.EpochBytes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The link bytes of the last epochs that this worker led, in {@code link-epochs}, which is mapped so that a killed
 * process loses none. After its header, each line has an epoch and its two counts in hexadecimal: an untrusted node
 * stores only text and blocks. A file in any other format is replaced. Thread-safe.
 */
final class EpochCounts {
    private static final int EPOCH_COUNT = 4;
    private static final String HEADER = "cordon link epochs 1\n";
    private static final String EMPTY_LINE = formatLine(EpochBytes.getDefaultInstance());
    private static final String FILE_PATTERN =
            HEADER + "([0-9a-f]{16} [0-9a-f]{16} [0-9a-f]{16}\n){" + EPOCH_COUNT + "}";

    private final ByteBuffer memory;
    private final EpochBytes[] epochs;

    EpochCounts(Path nodeDirectory) throws IOException {
        Path file = nodeDirectory.resolve("link-epochs");
        String text = Files.exists(file) ? new String(Files.readAllBytes(file), US_ASCII) : "";
        if (!text.matches(FILE_PATTERN)) {
            text = HEADER + EMPTY_LINE.repeat(EPOCH_COUNT);
            Files.writeString(file, text);
        }
        epochs = text.lines().skip(1).map(EpochCounts::parseLine).toArray(EpochBytes[]::new);
        try (FileChannel channel = FileChannel.open(file, READ, WRITE)) {
            memory = channel.map(FileChannel.MapMode.READ_WRITE, 0, text.length());
        }
    }

    /** A new epoch replaces the lowest one. */
    synchronized void addBytes(long epoch, long bytesToUntrusted, long bytesToTrusted) {
        int index = IntStream.range(0, EPOCH_COUNT)
                .boxed()
                .min(Comparator.comparing((Integer line) -> epochs[line].getEpoch() != epoch)
                        .thenComparingLong(line -> epochs[line].getEpoch()))
                .orElseThrow();
        EpochBytes earlier = epochs[index].getEpoch() == epoch ? epochs[index] : EpochBytes.getDefaultInstance();
        epochs[index] = EpochBytes.newBuilder()
                .setEpoch(epoch)
                .setToUntrusted(earlier.getToUntrusted() + bytesToUntrusted)
                .setToTrusted(earlier.getToTrusted() + bytesToTrusted)
                .build();
        memory.put(
                HEADER.length() + index * EMPTY_LINE.length(),
                formatLine(epochs[index]).getBytes(US_ASCII));
    }

    synchronized List<EpochBytes> listEndedEpochs(long currentEpoch) {
        return Arrays.stream(epochs)
                .filter(bytes -> bytes.getEpoch() != 0 && bytes.getEpoch() < currentEpoch)
                .toList();
    }

    private static String formatLine(EpochBytes bytes) {
        HexFormat hex = HexFormat.of();
        return hex.toHexDigits(bytes.getEpoch()) + " " + hex.toHexDigits(bytes.getToUntrusted()) + " "
                + hex.toHexDigits(bytes.getToTrusted()) + "\n";
    }

    /** A negative count, which a gateway would refuse, reads as zero. */
    private static EpochBytes parseLine(String line) {
        long[] values = Arrays.stream(line.split(" "))
                .mapToLong(digits -> Math.max(0, HexFormat.fromHexDigitsToLong(digits)))
                .toArray();
        return EpochBytes.newBuilder()
                .setEpoch(values[0])
                .setToUntrusted(values[1])
                .setToTrusted(values[2])
                .build();
    }
}
