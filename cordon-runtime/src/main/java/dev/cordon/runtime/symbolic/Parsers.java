package dev.cordon.runtime.symbolic;

import com.google.common.collect.Iterables;
import dev.cordon.analysis.parser.ParserMethods;
import dev.cordon.format.RecordLayout.JsonMembers;
import dev.cordon.protocol.residue.ParserUse;
import dev.cordon.protocol.residue.Residue;
import dev.cordon.protocol.untrusted.ParserMethod;
import dev.cordon.protocol.verdict.ParserCallKey;
import dev.cordon.runtime.symbolic.ParsedObject.NoValue;
import dev.cordon.runtime.symbolic.term.Column;
import dev.cordon.runtime.symbolic.term.DeferralTrace;
import dev.cordon.runtime.symbolic.term.FieldTerm;
import dev.cordon.runtime.symbolic.term.JsonTokens;
import dev.cordon.runtime.symbolic.term.Placeholders;
import dev.cordon.runtime.symbolic.term.RowScope;
import dev.cordon.runtime.symbolic.term.Term;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.hadoop.io.Text;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the calls of a job's own parsers, in one run, by reads of the columns. The real parser runs once on each
 * line of a block, for all jobs. The untrusted pool assumes that withheld content does not change its verdict.
 */
public final class Parsers implements RowScope.ParserState {
    private static final int MAX_CALLS = 64;

    /** The objects of the current binding to a class, each with the names of the members that have been read. */
    final List<BindingModels.BoundObject> boundObjects = new ArrayList<>();

    boolean assumesNoOtherMembers;

    private final RowScope scope;
    private final List<Site> sites = new ArrayList<>();
    /** By the index of the parent's column, which is -1 for the record. */
    private final Map<Integer, Map<String, Column>> members = new HashMap<>();

    private List<ParserMethod> methods = List.of();
    private @Nullable Object mapper;
    private String blobId = "";
    private boolean hasResults;
    private @Nullable Object modeledParser;
    private @Nullable Object model;

    /** A method with its arguments, in which null stands for the line. Without a binding, the real method runs. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Site(
            String methodKey,
            @Nullable Object[] arguments,
            @Nullable Verified parser) {}

    private record Verified(ParserCall call, ParserBinding binding, ParserUse use, BitSet misreadRows) {}

    private Parsers(RowScope scope) {
        this.scope = scope;
    }

    public static Parsers of(RowScope scope) {
        return (Parsers) scope.getParserState(Parsers::new);
    }

    /**
     * Prepares the run of {@code newMapper}.
     *
     * @param memberIndexes the column of each JSON member whose name this pool knows, by its name in an original block
     * @param newBlobId names an original block; empty to keep no verdict beyond the view
     */
    public void bindMapper(
            Object newMapper, List<ParserMethod> newMethods, Map<String, Integer> memberIndexes, String newBlobId) {
        mapper = newMapper;
        methods = newMethods;
        blobId = newBlobId;
        memberIndexes.forEach((path, index) -> {
            int parentEnd = path.lastIndexOf(JsonMembers.SEPARATOR);
            Integer parent = parentEnd < 0 ? Integer.valueOf(-1) : memberIndexes.get(path.substring(0, parentEnd));
            if (parent != null) {
                members.computeIfAbsent(parent, _ -> new HashMap<>())
                        .put(path.substring(parentEnd + 1), scope.getColumn(index));
            }
        });
    }

    public static boolean isLine(@Nullable Object argument) {
        return Guards.findTerm(argument) instanceof Term term
                && !(term instanceof FieldTerm)
                && CurrentLine.find(argument) != null;
    }

    public static boolean isResult(@Nullable Object result) {
        return result != NoValue.UNKNOWN;
    }

    /** Runs before a method that received the line. Unless {@link #isResult} holds, the method's own code runs. */
    public static @Nullable Object parseLine(
            @Nullable Object receiver, String methodKey, @Nullable Object[] arguments, boolean allowsContainers) {
        int lineIndex = 0;
        while (!isLine(arguments[lineIndex])) {
            lineIndex++;
        }
        CurrentLine line = Objects.requireNonNull(CurrentLine.find(arguments[lineIndex]));
        Parsers parsers = Parsers.of(line.scope());
        if (receiver != null && methodKey.startsWith("com/opencsv/")) {
            return OpenCsvModels.parseLine(receiver, methodKey, line);
        }
        arguments[lineIndex] = null;
        if (!(parsers.findParser(methodKey, arguments, lineIndex) instanceof Verified parser)
                || !parser.call().acceptsReceiver(receiver)
                || parser.misreadRows().get(line.scope().rowIndex)) {
            return NoValue.UNKNOWN;
        }
        parsers.markResult();
        return parser.binding().createResult(line, allowsContainers);
    }

    public void writeTo(Residue.Builder residue) {
        residue.setAssumesNoOtherMembers(assumesNoOtherMembers);
        for (Site site : sites) {
            if (site.parser() instanceof Verified parser) {
                residue.addParsers(parser.use());
            }
        }
    }

    /**
     * Returns the rows of the original that a parser of the residue does not read as it assumes.
     *
     * @throws RuntimeException if the residue is malformed
     */
    public BitSet findMisreadRows(Residue residue) {
        if (residue.getParsersCount() > MAX_CALLS) {
            throw new IllegalArgumentException("Too many parsers");
        }
        BitSet rows = new BitSet();
        if (residue.getAssumesNoOtherMembers()) {
            Supplier<BitSet> search = () -> JsonTokens.findRowsWithOtherMembers(scope);
            rows.or(
                    blobId.isEmpty()
                            ? search.get()
                            : ParserVerdicts.getMisreadRows(
                                    ParserCallKey.newBuilder().setBlobId(blobId).build(), search));
        }
        for (ParserUse use : residue.getParsersList()) {
            if (verifyParser(use) instanceof Verified parser && parser.use().equals(use)) {
                rows.or(parser.misreadRows());
            } else {
                rows.set(0, scope.getView().getRowCount());
            }
        }
        return rows;
    }

    @Override
    public void clear() {
        sites.clear();
        members.clear();
        boundObjects.clear();
        modeledParser = null;
        model = null;
        methods = List.of();
        mapper = null;
        hasResults = false;
        assumesNoOtherMembers = false;
    }

    void markResult() {
        hasResults = true;
    }

    /** Whether a field may have come from a parser, whose empty strings need not be the interned one. */
    boolean hasResults() {
        return hasResults;
    }

    @Nullable
    Column findMember(@Nullable Object name) {
        return listMembers().get(name);
    }

    Map<String, Column> listMembers() {
        return listMembers(-1);
    }

    Map<String, Column> listMembers(int parentIndex) {
        return members.getOrDefault(parentIndex, Collections.emptyMap());
    }

    JsonValue.ColumnObject getRecord() {
        return new JsonValue.ColumnObject(this, -1, -1);
    }

    /** Returns the model of a library's {@code parser}, which is kept while the mapper uses equal parsers. */
    public <P, M> M getModel(P parser, Class<M> type, Function<P, M> factory) {
        if (!Objects.equals(parser, modeledParser)) {
            model = factory.apply(parser);
            modeledParser = parser;
        }
        return type.cast(Objects.requireNonNull(model));
    }

    private @Nullable Verified findParser(String methodKey, @Nullable Object[] arguments, int lineIndex) {
        for (int index = 0; index < sites.size(); index++) {
            Site site = sites.get(index);
            if (site.methodKey().equals(methodKey) && Arrays.equals(site.arguments(), arguments)) {
                return site.parser();
            }
        }
        if (sites.size() == MAX_CALLS) {
            return null;
        }
        ParserUse.Builder use = ParserUse.newBuilder()
                .setMethodIndex(Iterables.indexOf(
                        methods, method -> ParserMethods.getKey(method).equals(methodKey)))
                .setLineIndex(lineIndex);
        boolean isConstant = true;
        for (int index = 0; index < arguments.length; index++) {
            Object argument = arguments[index] instanceof String text ? AliasModels.getAlias(text) : arguments[index];
            isConstant &= index == lineIndex
                    || (argument instanceof String text
                            ? Placeholders.findTerm(text) == null
                            : argument != null && !(argument instanceof Text || argument instanceof CharSequence));
            use.addArguments(isConstant && index != lineIndex ? String.valueOf(argument) : "");
        }
        // A few rows cost less than the verification of all.
        Verified parser = use.getMethodIndex() >= 0 && isConstant && !scope.sparse ? verifyParser(use.build()) : null;
        sites.add(new Site(methodKey, arguments, parser));
        return parser;
    }

    private @Nullable Verified verifyParser(ParserUse use) {
        ParserMethod method = methods.get(use.getMethodIndex());
        if ((method.getSplitsLine() && !scope.shape.isJson)
                || !(ParserCall.find(method, use, Objects.requireNonNull(mapper)) instanceof ParserCall call)
                || !(ParserBinding.learnBinding(scope, call) instanceof ParserBinding binding)) {
            return null;
        }
        if (scope.getTrace() instanceof DeferralTrace trace) {
            trace.recordParser(binding.createShiftProbe());
        }
        BitSet misreadRows;
        if (scope.tracedRows != null) {
            misreadRows = binding.findMisreadRows(scope.tracedRows);
        } else {
            Supplier<BitSet> verification = () -> {
                BitSet rows = new BitSet();
                rows.set(0, scope.getView().getRowCount());
                return binding.findMisreadRows(rows);
            };
            ParserCallKey.Builder key = ParserCallKey.newBuilder()
                    .setMethodHash(method.getHash())
                    .setUse(binding.describe(use).toBuilder().clearMethodIndex())
                    .addAllReceiverValues(call.describeReceiver());
            misreadRows = blobId.isEmpty() || method.getHash().isEmpty()
                    ? scope.shape.misreadRows.computeIfAbsent(
                            List.of(
                                    key.build(),
                                    method,
                                    mapper.getClass().getClassLoader(),
                                    Set.copyOf(listMembers().keySet())),
                            _ -> verification.get())
                    : ParserVerdicts.getMisreadRows(key.setBlobId(blobId).build(), verification);
        }
        return new Verified(call, binding, binding.describe(use), misreadRows);
    }
}
