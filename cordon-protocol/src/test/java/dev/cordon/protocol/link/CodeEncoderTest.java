package dev.cordon.protocol.link;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.cordon.protocol.untrusted.ClassFile;
import dev.cordon.protocol.untrusted.Resource;
import dev.cordon.protocol.untrusted.UntrustedCode;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CodeEncoderTest {
    @Test
    void sendsEqualClassOnce() {
        CodeEncoder encoder = new CodeEncoder();
        encoder.encode(1, createCode(1, 2));
        assertThat(encoder.encode(2, createCode(2, 3)).getNewClassesList())
                .isEqualTo(createCode(3).getClassesList());
    }

    @Test
    void sendsEqualArtifactsTablesAndResourcesOnce() {
        UntrustedCode code = UntrustedCode.newBuilder()
                .addArtifacts(ByteString.copyFromUtf8("artifact"))
                .addTables(ByteString.copyFromUtf8("table"))
                .addResources(Resource.newBuilder().setName("absent"))
                .addResources(Resource.newBuilder().setName("present").addContents(ByteString.copyFromUtf8("content")))
                .build();
        CodeEncoder encoder = new CodeEncoder();
        CodeDecoder decoder = new CodeDecoder();
        assertThat(decoder.decode(encoder.encode(1, code))).isEqualTo(code);
        CodeDefinition second = encoder.encode(2, code);
        assertThat(second.toByteString().toStringUtf8()).doesNotContain("artifact", "table", "content");
        assertThat(decoder.decode(second)).isEqualTo(code);
    }

    @Test
    void decodesAcrossTableResets() {
        CodeEncoder encoder = new CodeEncoder(50);
        CodeDecoder decoder = new CodeDecoder();
        Random random = new Random(1);
        int resetCount = 0;
        for (int jobId = 0; jobId < 100; jobId++) {
            UntrustedCode code = createCode(random.ints(3, 0, 20).toArray());
            CodeDefinition definition = encoder.encode(jobId, code);
            resetCount += definition.getResetClassTable() ? 1 : 0;
            assertThat(decoder.decode(definition)).isEqualTo(code);
        }
        assertThat(resetCount).isPositive();
    }

    private static UntrustedCode createCode(int... versions) {
        UntrustedCode.Builder code = UntrustedCode.newBuilder().setReducerDecomposed(true);
        for (int version : versions) {
            code.addClasses(
                    ClassFile.newBuilder().setInternalName("A").setBytecode(ByteString.copyFromUtf8("v" + version)));
        }
        return code.build();
    }
}
