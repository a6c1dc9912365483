package dev.cordon.protocol.link;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.cordon.protocol.untrusted.ClassFile;
import dev.cordon.protocol.untrusted.Resource;
import dev.cordon.protocol.untrusted.UntrustedCode;
import java.util.HashMap;
import java.util.Map;
import java.util.function.UnaryOperator;

/** Encodes jobs' code for one ordered stream, so that equal class files, artifacts and tables are sent once. See {@link CodeDecoder}. */
public final class CodeEncoder {
    private static final long DEFAULT_MAX_TABLE_BYTES = 64 * 1024 * 1024;

    private final long maxTableBytes;
    private final Map<HashCode, Integer> indexByHash = new HashMap<>();
    private long tableBytes;

    public CodeEncoder() {
        this(DEFAULT_MAX_TABLE_BYTES);
    }

    CodeEncoder(long maxTableBytes) {
        this.maxTableBytes = maxTableBytes;
    }

    public CodeDefinition encode(long jobId, UntrustedCode code) {
        CodeDefinition.Builder definition = CodeDefinition.newBuilder().setJobId(jobId);
        if (tableBytes > maxTableBytes) {
            indexByHash.clear();
            tableBytes = 0;
            definition.setResetClassTable(true);
        }
        code.getClassesList().forEach(classFile -> definition.addClassIndexes(addEntry(classFile, definition)));
        return definition
                .setCodeWithoutClasses(replaceBlobs(code, blob -> {
                            definition.addBlobIndexes(addEntry(
                                    ClassFile.newBuilder().setBytecode(blob).build(), definition));
                            return ByteString.EMPTY;
                        })
                        .clearClasses())
                .build();
    }

    /** Applies {@code replacement} to each artifact, table and resource content, in a fixed order. */
    static UntrustedCode.Builder replaceBlobs(UntrustedCode code, UnaryOperator<ByteString> replacement) {
        UntrustedCode.Builder replaced =
                code.toBuilder().clearArtifacts().clearTables().clearResources();
        code.getArtifactsList().forEach(artifact -> replaced.addArtifacts(replacement.apply(artifact)));
        code.getTablesList().forEach(table -> replaced.addTables(replacement.apply(table)));
        for (Resource resource : code.getResourcesList()) {
            Resource.Builder copy = replaced.addResourcesBuilder().setName(resource.getName());
            resource.getContentsList().forEach(content -> copy.addContents(replacement.apply(content)));
        }
        return replaced;
    }

    private int addEntry(ClassFile classFile, CodeDefinition.Builder definition) {
        HashCode hash = Hashing.sha256().hashBytes(classFile.toByteArray());
        Integer index = indexByHash.get(hash);
        if (index == null) {
            index = indexByHash.size();
            indexByHash.put(hash, index);
            tableBytes += classFile.getSerializedSize();
            definition.addNewClasses(classFile);
        }
        return index;
    }
}
