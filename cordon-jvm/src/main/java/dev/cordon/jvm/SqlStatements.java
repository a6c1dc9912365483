package dev.cordon.jvm;

import com.google.common.collect.MapMaker;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Tells by its text whether a statement may change a database. {@link ProcessStateRewriter} makes job code call it. */
public final class SqlStatements {
    private static final Pattern COMMENT_OR_LITERAL = Pattern.compile("(?s)/\\*.*?\\*/|--[^\\n]*|'[^']*'");
    private static final Pattern QUERY = Pattern.compile(
            "(?is)(?!.*\\binto\\b)[\\s(]*(select|show|set|use|describe|values|alter\\s+session|with(?!.*\\b(delete|update|insert|merge)\\b))\\b[^;]*;?\\s*");
    private static final Pattern CHANGE =
            Pattern.compile("(?i)(^|[;()])\\s*(insert|update|delete|merge|upsert)\\s+[^\\s(]");
    private static final Map<Object, String> TEXTS_BY_STATEMENT =
            new MapMaker().weakKeys().makeMap();

    private SqlStatements() {}

    /** Whether {@code text} only reads, or configures its session. */
    public static boolean isQuery(String text) {
        return QUERY.matcher(extractSyntax(text)).matches() && !isChange(text);
    }

    private static boolean isChange(String text) {
        return CHANGE.matcher(extractSyntax(text)).find();
    }

    /** Removes the comments of {@code text}, and empties its literals. */
    public static String extractSyntax(String text) {
        return COMMENT_OR_LITERAL.matcher(text).replaceAll(match -> text.charAt(match.start()) == '\'' ? "''" : " ");
    }

    /** {@code statement} is the text, or a prepared statement. */
    public static void beforeExecute(@Nullable Object statement) {
        if (!isQuery(findText(statement))) {
            ProcessStateGuard.beforeCall("java/sql/Statement", "execute");
        }
    }

    public static void beforeExecuteQuery(@Nullable Object statement) {
        if (isChange(findText(statement))) {
            ProcessStateGuard.beforeCall("java/sql/Statement", "execute");
        }
    }

    public static PreparedStatement prepareStatement(Connection connection, String text) throws SQLException {
        return recordText(connection.prepareStatement(text), text);
    }

    public static PreparedStatement prepareStatement(
            Connection connection, String text, int resultType, int concurrency) throws SQLException {
        return recordText(connection.prepareStatement(text, resultType, concurrency), text);
    }

    private static PreparedStatement recordText(PreparedStatement statement, String text) {
        TEXTS_BY_STATEMENT.put(statement, text);
        return statement;
    }

    private static String findText(@Nullable Object statement) {
        return statement instanceof String text ? text : TEXTS_BY_STATEMENT.getOrDefault(statement, "");
    }
}
