package dev.cordon.runtime.symbolic;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingJsonFactory;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.JsonNodeType;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.fasterxml.jackson.databind.node.ValueNode;
import dev.cordon.analysis.rewrite.Model;
import dev.cordon.analysis.rewrite.Model.Use;
import dev.cordon.runtime.symbolic.ParsedObject.NoValue;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Models of Jackson's trees. The tree of a line is an ordinary node whose members are a {@link ParsedObject}. */
public final class JacksonModels {
    private JacksonModels() {}

    @Model
    @SuppressWarnings("unchecked")
    public static JsonNode readTree(ObjectMapper mapper, String text) throws JsonProcessingException {
        if (!(CurrentLine.find(text) instanceof CurrentLine line) || !line.scope().shape.isJson || !isPlain(mapper)) {
            return mapper.readTree(Guards.materialize(text));
        }
        line.scope().parsers.markResult();
        Map<String, ?> members =
                new ParsedObject(line, line.scope().parsers.getModel(mapper, TreeReader.class, TreeReader::new));
        return new LineNode(mapper.getNodeFactory(), (Map<String, JsonNode>) members);
    }

    @Model(use = Use.EVERY_CALL)
    public static String asText(JsonNode node) {
        return node instanceof WithheldNode withheld ? withheld.getPlaceholder() : node.asText();
    }

    @Model(use = Use.EVERY_CALL)
    public static String asText(JsonNode node, String defaultValue) {
        return node instanceof WithheldNode withheld ? withheld.getPlaceholder() : node.asText(defaultValue);
    }

    @Model(use = Use.EVERY_CALL)
    public static String textValue(JsonNode node) {
        return node instanceof WithheldNode withheld ? withheld.getPlaceholder() : node.textValue();
    }

    @Model(use = Use.EVERY_CALL)
    public static boolean equals(JsonNode node, @Nullable Object other) {
        return node.equals(Guards.materialize(Guards.unwrapResult(other)));
    }

    static boolean isWithheldNode(@Nullable Object object) {
        return object instanceof WithheldNode;
    }

    /** A {@code TextNode} is unequal to any other class, so library code must not be given the node of a withheld string. */
    static @Nullable Object materializeNode(@Nullable Object object) {
        return object instanceof WithheldNode withheld ? withheld.materialize() : object;
    }

    static boolean isPlain(ObjectMapper mapper) {
        return mapper.getClass() == ObjectMapper.class
                && mapper.getFactory().getClass() == MappingJsonFactory.class
                && mapper.getNodeFactory().getClass() == JsonNodeFactory.class
                && !mapper.isEnabled(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
                && !mapper.getDeserializationConfig().useRootWrapping()
                && mapper.getRegisteredModuleIds().isEmpty();
    }

    @SuppressWarnings({"serial", "unchecked"})
    static final class LineNode extends ObjectNode {
        LineNode(JsonNodeFactory factory, Map<String, JsonNode> members) {
            super(factory, members);
        }
    }

    private static final class TreeReader implements ParsedObject.MemberReader {
        private static final int MAX_CACHED_TOKENS = 4096;

        private final ObjectMapper mapper;
        private final Map<String, Object> nodesByToken = new HashMap<>(Map.of("", NoValue.ABSENT));

        TreeReader(ObjectMapper mapper) {
            this.mapper = mapper;
        }

        @Override
        public Object readMember(Column column) {
            if (JsonTokens.findString(column) instanceof FieldTerm string) {
                return string.isWithheld()
                        ? new WithheldNode(string)
                        : mapper.getNodeFactory().textNode(string.materialize());
            }
            String token = column.getTerm().materialize();
            Object node = nodesByToken.get(token);
            if (node == null) {
                node = JsonTokens.isLiteral(token)
                        ? parseMembers(JsonTokens.formatObject(Map.of("value", token)))
                                .getOrDefault("value", NoValue.ABSENT)
                        : NoValue.UNKNOWN;
                if (nodesByToken.size() < MAX_CACHED_TOKENS) {
                    nodesByToken.put(token, node);
                }
            }
            return Objects.requireNonNull(node);
        }

        @Override
        public Map<String, @Nullable Object> parseMembers(String line) {
            Map<String, @Nullable Object> members = new LinkedHashMap<>();
            try {
                mapper.readTree(line).forEachEntry(members::put);
            } catch (JsonProcessingException e) {
                throw RowScope.abandonRun();
            }
            return members;
        }
    }

    /** A withheld string. Each method that depends on its characters defers the row. */
    @SuppressWarnings("serial")
    private static final class WithheldNode extends ValueNode implements LazyResult {
        private final FieldTerm field;
        private final CurrentLine line;

        WithheldNode(FieldTerm field) {
            this.field = field;
            line = new CurrentLine(field.scope, field.scope.rowSerial);
        }

        String getPlaceholder() {
            line.requireRow();
            return field.placeholder;
        }

        @Override
        public TextNode materialize() {
            return TextNode.valueOf(Guards.materialize(getPlaceholder()));
        }

        @Override
        public JsonNodeType getNodeType() {
            return JsonNodeType.STRING;
        }

        @Override
        public JsonToken asToken() {
            return JsonToken.VALUE_STRING;
        }

        @Override
        public byte[] binaryValue() throws IOException {
            return materialize().binaryValue();
        }

        @Override
        public void serialize(JsonGenerator generator, SerializerProvider provider) throws IOException {
            materialize().serialize(generator, provider);
        }

        @Override
        public String asText() {
            return materialize().asText();
        }

        @Override
        public String textValue() {
            return materialize().textValue();
        }

        @Override
        public boolean asBoolean(boolean defaultValue) {
            return materialize().asBoolean(defaultValue);
        }

        @Override
        public int asInt(int defaultValue) {
            return materialize().asInt(defaultValue);
        }

        @Override
        public long asLong(long defaultValue) {
            return materialize().asLong(defaultValue);
        }

        @Override
        public double asDouble(double defaultValue) {
            return materialize().asDouble(defaultValue);
        }

        @Override
        public boolean equals(Object other) {
            return materialize().equals(other);
        }

        @Override
        public int hashCode() {
            return materialize().hashCode();
        }
    }
}
