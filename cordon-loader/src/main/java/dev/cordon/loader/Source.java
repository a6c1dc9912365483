package dev.cordon.loader;

import com.google.common.hash.HashCode;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.hash.HashingInputStream;
import com.google.common.io.ByteStreams;
import dev.cordon.ingest.InvalidInputException;
import dev.cordon.ingest.policy.Policy;
import dev.cordon.ingest.policy.PolicyParser;
import dev.cordon.ingest.table.Records;
import dev.cordon.ingest.table.Schema;
import dev.cordon.ingest.table.TableReader;
import dev.cordon.protocol.files.Conversion;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.load.SourceLocation;
import dev.cordon.storage.FileBlocks;
import dev.cordon.storage.StorageClient;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One file to ingest. It is read several times.
 *
 * @param name for messages
 * @param path where the file is published
 * @param estimatedBytes for progress only
 * @param encoding of the bytes that {@code opener} gives
 * @param original null when {@code opener} gives the file's own bytes
 * @param remote null when only this process can read the file
 */
public record Source(
        String name,
        String path,
        long estimatedBytes,
        Policy policy,
        Charset encoding,
        Opener opener,
        @Nullable Original original,
        @Nullable Remote remote) {
    /**
     * How trusted workers find a file.
     *
     * @param workerId the only worker that sees the file, or empty
     */
    public record Remote(SourceLocation location, String workerId) {}

    /** The bytes of a file whose table is the result of a conversion. */
    public record Original(Conversion conversion, Opener opener) {}

    public Source(String name, String path, long estimatedBytes, Policy policy, Charset encoding, Opener opener) {
        this(name, path, estimatedBytes, policy, encoding, opener, null, null);
    }

    public interface Opener {
        InputStream openStream() throws IOException;
    }

    interface BatchConsumer {
        void acceptBatch(Records batch) throws IOException;
    }

    record Content(Schema schema, HashCode hash) {}

    private interface TableFunction<T> {
        T readTable(TableReader reader) throws IOException;
    }

    /** An ingested file, under {@code policy} or else its own. */
    static Source openStoredFile(StorageClient storage, FileEntry file, @Nullable Policy policy)
            throws InvalidInputException {
        boolean correctsEncoding = policy != null
                && file.getConversion() != Conversion.CONVERSION_TRANSCODED
                && SourceList.isStoredUnchanged(policy.encoding());
        if (policy != null
                && !correctsEncoding
                && !policy.encoding()
                        .equals(PolicyParser.parse(file.getTable().getPolicy()).encoding())) {
            throw new InvalidInputException(file.getPath() + " must be converted again for the encoding "
                    + policy.encoding() + "; run 'cordon ingest --replace' with this policy");
        }
        Policy effectivePolicy =
                policy == null ? PolicyParser.parse(file.getTable().getPolicy()) : policy;
        return openStoredFile(
                storage,
                file,
                effectivePolicy,
                correctsEncoding
                        ? effectivePolicy.encoding()
                        : Charset.forName(file.getTable().getEncoding()));
    }

    static Source openStoredFile(StorageClient storage, FileEntry file, Policy policy, Charset encoding) {
        return new Source(
                file.getPath(),
                file.getPath(),
                FileBlocks.getConvertedFile(file).getLength(),
                policy,
                encoding,
                () -> storage.openFile(FileBlocks.getConvertedFile(file)),
                FileBlocks.isConverted(file) ? new Original(file.getConversion(), () -> storage.openFile(file)) : null,
                new Remote(SourceLocation.newBuilder().setStored(file).build(), ""));
    }

    Source withPolicy(Policy otherPolicy) {
        return new Source(name, path, estimatedBytes, otherPolicy, encoding, opener, original, remote);
    }

    /** The number of the line that starts at {@code offset}, for a message. */
    long findLineNumber(long offset) throws IOException {
        try (BufferedReader lines = new BufferedReader(
                new InputStreamReader(ByteStreams.limit(opener.openStream(), offset), StandardCharsets.ISO_8859_1))) {
            return lines.lines().count() + 1;
        }
    }

    public Schema readSchema() throws IOException {
        return openTable(TableReader::getSchema);
    }

    /** Empty for a file of no bytes. */
    public Optional<Records> readFirstBatch() throws IOException {
        return openTable(reader -> Optional.ofNullable(reader.readBatch()));
    }

    Content readBatches(HashFunction function, BatchConsumer consumer) throws IOException {
        return openTable(reader -> {
            Hasher hasher = function.newHasher();
            for (Records batch = reader.readBatch(); batch != null; batch = reader.readBatch()) {
                hasher.putBytes(batch.bytes(), 0, batch.length());
                consumer.acceptBatch(batch);
            }
            return new Content(reader.getSchema(), hasher.hash());
        });
    }

    /** The SHA-256 of {@link #original}, or empty when there is none. */
    String hashOriginal() throws IOException {
        if (original == null) {
            return "";
        }
        try (HashingInputStream input =
                new HashingInputStream(Hashing.sha256(), original.opener().openStream())) {
            ByteStreams.exhaust(input);
            return input.hash().toString();
        }
    }

    private <T> T openTable(TableFunction<T> function) throws IOException {
        try (InputStream input = opener.openStream()) {
            return function.readTable(new TableReader(input, policy, encoding, TableReader.DEFAULT_BATCH_BYTES));
        } catch (InvalidInputException e) {
            throw new InvalidInputException(name, e);
        } catch (CharacterCodingException e) {
            throw new InvalidInputException(name + ": the file is not valid " + policy.encoding());
        }
    }
}
