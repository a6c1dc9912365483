package dev.cordon.protocol.link;

import dev.cordon.protocol.untrusted.ClassFile;
import dev.cordon.protocol.untrusted.UntrustedCode;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/** Decodes every definition of one {@link CodeEncoder}, in order. */
public final class CodeDecoder {
    private final List<ClassFile> classTable = new ArrayList<>();

    public UntrustedCode decode(CodeDefinition definition) {
        if (definition.getResetClassTable()) {
            classTable.clear();
        }
        classTable.addAll(definition.getNewClassesList());
        Iterator<Integer> blobIndexes = definition.getBlobIndexesList().iterator();
        UntrustedCode.Builder code = CodeEncoder.replaceBlobs(
                definition.getCodeWithoutClasses(),
                _ -> classTable.get(blobIndexes.next()).getBytecode());
        definition.getClassIndexesList().forEach(index -> code.addClasses(classTable.get(index)));
        return code.build();
    }
}
