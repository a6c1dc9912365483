package dev.cordon.protocol.transport;

import com.google.common.base.Ticker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The serial numbers that a file has listed since this process started, and those that were added. A copy to the host makes the file absent,
 * partial or unreadable for a moment, which must neither readmit a certificate nor fail a call.
 */
final class RevocationList {
    /** How long the known numbers stand in for an unreadable file. After that, every check fails. */
    private static final Duration UNREADABLE_TIMEOUT = Duration.ofSeconds(5);

    private final Path file;
    private final Ticker ticker;
    private final Set<BigInteger> serialNumbers = new HashSet<>();
    private FileTime modifiedTime = FileTime.fromMillis(0);
    private long size;
    private long deadlineNanos;

    RevocationList(Path file, Ticker ticker) {
        this.file = file;
        this.ticker = ticker;
        deadlineNanos = ticker.read();
    }

    /** Throws {@link UncheckedIOException} if the answer is unknown. */
    synchronized boolean contains(BigInteger serialNumber) {
        try {
            readChanges();
            deadlineNanos = ticker.read() + UNREADABLE_TIMEOUT.toNanos();
        } catch (IOException e) {
            if (ticker.read() - deadlineNanos >= 0) {
                throw new UncheckedIOException("Cannot read the revocation list: " + e, e);
            }
        }
        return serialNumbers.contains(serialNumber);
    }

    synchronized void addSerialNumbers(Collection<BigInteger> numbers) {
        serialNumbers.addAll(numbers);
    }

    /** The numbers that are known so far, also while the file is unreadable. */
    synchronized Set<BigInteger> listSerialNumbers() {
        try {
            readChanges();
        } catch (IOException e) {
            // The callers of contains get this failure.
        }
        return Set.copyOf(serialNumbers);
    }

    static List<BigInteger> readSerialNumbers(Path file) throws IOException {
        try {
            return Files.readAllLines(file).stream()
                    .filter(line -> !line.isBlank())
                    .map(line -> new BigInteger(line.strip(), 16))
                    .toList();
        } catch (NumberFormatException e) {
            throw new IOException(file + " has a line that is no hexadecimal serial number", e);
        }
    }

    private void readChanges() throws IOException {
        try {
            // Each call reads these, and most clusters have no list, so its absence must not cost an exception.
            BasicFileAttributes attributes =
                    file.getFileSystem().provider().readAttributesIfExists(file, BasicFileAttributes.class);
            if (attributes != null
                    && (attributes.size() != size
                            || !attributes.lastModifiedTime().equals(modifiedTime))) {
                serialNumbers.addAll(readSerialNumbers(file));
                size = attributes.size();
                modifiedTime = attributes.lastModifiedTime();
            }
        } catch (NoSuchFileException e) {
            // A copy to the host has just removed the file.
        }
    }
}
