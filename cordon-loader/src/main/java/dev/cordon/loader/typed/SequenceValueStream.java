package dev.cordon.loader.typed;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import dev.cordon.format.ByteOrderMark;
import dev.cordon.ingest.InvalidInputException;
import dev.cordon.ingest.policy.Policy;
import java.io.IOException;
import java.io.InputStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.BufferedFSInputStream;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.io.BytesWritable;
import org.apache.hadoop.io.NullWritable;
import org.apache.hadoop.io.SequenceFile;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.io.Writable;
import org.apache.hadoop.util.ReflectionUtils;
import org.apache.hadoop.util.functional.CallableRaisingIOE;

/** The table of a SequenceFile: each {@code Text} value, followed by a line feed. The keys are left out. */
public final class SequenceValueStream extends InputStream {
    /** A length of -1 and a hash. */
    private static final int SYNC_BYTES = 20;

    private static final int BUFFER_BYTES = 1 << 16;
    private static final byte[] LINE_FEED = {'\n'};

    private final FileInput file;
    private final Policy policy;
    private final Splitter fields;
    private final SequenceFile.Reader reader;
    private final Writable key;
    private final Text line = new Text();
    private int lineOffset;
    private long recordCount;
    private boolean hasEnded;

    private SequenceValueStream(FileInput file, Policy policy) throws IOException {
        this.file = file;
        this.policy = policy;
        fields = Splitter.on(CharMatcher.forPredicate(policy.listDelimiters()::contains))
                .trimResults(CharMatcher.is('"'));
        Configuration configuration = new Configuration(false);
        reader = callReader(() -> new SequenceFile.Reader(
                configuration,
                SequenceFile.Reader.stream(new FSDataInputStream(new BufferedFSInputStream(file, BUFFER_BYTES))),
                SequenceFile.Reader.length(file.getLength())));
        if (!reader.getValueClassName().equals(Text.class.getName())) {
            reader.close();
            throw new InvalidInputException("the values are " + reader.getValueClassName() + ", and only Text is read");
        }
        key = callReader(() -> reader.getKeyClass() == NullWritable.class
                ? NullWritable.get()
                : (Writable) ReflectionUtils.newInstance(reader.getKeyClass(), configuration));
    }

    /** Takes ownership of {@code file}. A file of no bytes has no records, as for Hadoop's input format. */
    public static InputStream open(FileInput file, Policy policy) throws IOException {
        try {
            if (file.getLength() > 0) {
                return new SequenceValueStream(file, policy);
            }
        } catch (IOException | RuntimeException e) {
            file.closeFile();
            throw e;
        }
        file.closeFile();
        return InputStream.nullInputStream();
    }

    @Override
    public int read() throws IOException {
        byte[] value = new byte[1];
        return read(value, 0, 1) < 0 ? -1 : value[0] & 0xFF;
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
        int count = 0;
        while (count < length && (lineOffset < line.getLength() || readLine())) {
            int copiedBytes = Math.min(length - count, line.getLength() - lineOffset);
            System.arraycopy(line.getBytes(), lineOffset, target, offset + count, copiedBytes);
            lineOffset += copiedBytes;
            count += copiedBytes;
        }
        return count == 0 && length > 0 ? -1 : count;
    }

    private boolean readLine() throws IOException {
        if (hasEnded) {
            return false;
        }
        long remainingBytes = file.getLength() - reader.getPosition();
        hasEnded = !callReader(() -> reader.next(key, line));
        // The reader takes a truncated block for the end of the file.
        if (hasEnded && remainingBytes != 0 && remainingBytes != SYNC_BYTES) {
            file.throwIfReadFailed();
            throw new InvalidInputException("the SequenceFile is truncated after record " + recordCount);
        }
        if (!hasEnded) {
            verifyRecord();
            line.append(LINE_FEED, 0, LINE_FEED.length);
            lineOffset = 0;
        }
        return !hasEnded;
    }

    private void verifyRecord() throws InvalidInputException {
        String text = line.toString();
        recordCount++;
        if (text.indexOf('\n') >= 0
                || text.indexOf('\r') >= 0
                || (recordCount == 1 && ByteOrderMark.isPrefixOf(line.getBytes(), 0, line.getLength()))) {
            throw new InvalidInputException("the value of record " + recordCount
                    + " has a line break or a byte-order mark, so it is not one line");
        }
        boolean isEmpty = key instanceof NullWritable
                || (key instanceof BytesWritable bytes && bytes.getLength() == 0)
                || (key instanceof Text keyText && keyText.getLength() == 0);
        if (!policy.ignoresKeys() && !isEmpty && !Iterables.contains(fields.split(text), key.toString())) {
            throw new InvalidInputException(
                    "the key of record " + recordCount + " is no field of its value, so the policy"
                            + " cannot label it; add 'ignore_keys: true' if the keys hold no sensitive value");
        }
    }

    private <T> T callReader(CallableRaisingIOE<T> operation) throws IOException {
        try {
            return operation.apply();
        } catch (IOException | RuntimeException | OutOfMemoryError e) {
            file.throwIfReadFailed();
            // A library's message may quote a record.
            throw new InvalidInputException(
                    "the file is damaged, is no SequenceFile, or needs a class or codec that is not" + " Hadoop's: "
                            + e.getClass().getSimpleName() + " after record " + recordCount);
        }
    }

    @Override
    public void close() throws IOException {
        try {
            reader.close();
        } finally {
            file.closeFile();
        }
    }
}
