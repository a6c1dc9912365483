package dev.cordon.jvm;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.MapMaker;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/** Tells by its text whether a statement may change a database. {@link ProcessStateRewriter} makes job code call it. */
public final class SqlStatements {
    private static final Pattern COMMENT_OR_LITERAL = Pattern.compile("(?s)/\\*.*?\\*/|--[^\\n]*|'[^']*'");
    private static final Pattern QUERY = Pattern.compile(
            "(?is)(?!.*\\binto\\b)[\\s(]*(select|show|set|use|describe|values|alter\\s+session|with(?!.*\\b(delete|update|insert|merge)\\b))\\b[^;]*;?\\s*");
    private static final Pattern CHANGE =
            Pattern.compile("(?i)(^|[;()])\\s*(insert|update|delete|merge|upsert)\\s+[^\\s(]");
    private static final Map<Object, String> TEXTS_BY_STATEMENT =
            new MapMaker().weakKeys().makeMap();

    private static final Set<String> STANDARD_WRITES = Set.of(
            "executeUpdate",
            "executeLargeUpdate",
            "executeBatch",
            "executeLargeBatch",
            "insertRow",
            "updateRow",
            "deleteRow");

    /** A name that precedes a parenthesis, with its schema. */
    private static final Pattern CALL = Pattern.compile("(?U)(?<![\\w$.\"`\\]])([\\w$.\"`\\]]++)\\s*\\(");

    /** Keywords, types and built-in functions. Any other function may write. */
    private static final Set<String> READ_ONLY_NAMES = ImmutableSet.copyOf(Splitter.on(' ')
            .split(
                    "all and any array as between by case distinct else except exists filter from group having in intersect join lateral"
                            + " like limit not offset on or over row select some then top union using values when where"
                            + " char datetime decimal float number numeric nvarchar timestamp varchar varchar2"
                            + " array_agg avg count dense_rank first_value group_concat lag last_value lead listagg max min rank row_number"
                            + " stddev string_agg sum cast coalesce convert decode greatest if ifnull isnull least nullif nvl"
                            + " abs ceil ceiling floor mod power round sqrt trunc"
                            + " concat left length lower lpad ltrim md5 position replace right rpad rtrim split_part substr substring trim upper"
                            + " current_schema database date date_add date_format date_part date_trunc dateadd datediff day extract getdate month"
                            + " now to_char to_date to_number to_timestamp unnest version year"));

    /** The drivers whose writing methods {@link ProcessStateGuard} lists. */
    private static final Pattern KNOWN_DRIVER_URL =
            Pattern.compile("(?s)jdbc:(postgresql|mysql|mariadb|sqlserver|oracle|db2|vertica|redshift|h2):.*");

    /** An option such as H2's INIT or MySQL's createDatabaseIfNotExist. */
    private static final Pattern WRITING_OPTION = Pattern.compile("(?i)(init|create|sessionVariables)\\w*\\s*=");

    private SqlStatements() {}

    /** Whether a connection to {@code url} writes only through the calls that this class inspects. */
    public static boolean opensWithoutWrite(String url, @Nullable Properties options) {
        return KNOWN_DRIVER_URL.matcher(url).matches()
                && !WRITING_OPTION.matcher(url).find()
                && (options == null
                        || options.stringPropertyNames().stream()
                                .noneMatch(name ->
                                        WRITING_OPTION.matcher(name + "=").find()));
    }

    /** Whether {@code text} only reads, or configures its session. */
    public static boolean isQuery(String text) {
        return QUERY.matcher(extractSyntax(text)).matches() && !isChange(text);
    }

    /** Whether {@code text} is no query, or calls a function that may write and is not a JDBC driver's own. */
    public static boolean mayWrite(String text) {
        return !isQuery(text) || (callsUnknownFunction(text) && !JdbcDrivers.isCaller());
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
        if (mayWrite(findText(statement))) {
            ProcessStateGuard.beforeCall("java/sql/Statement", "execute");
        }
    }

    public static void beforeExecuteQuery(@Nullable Object statement) {
        String text = findText(statement);
        if (isChange(text) || ((!isQuery(text) || callsUnknownFunction(text)) && !JdbcDrivers.isCaller())) {
            ProcessStateGuard.beforeCall("java/sql/Statement", "execute");
        }
    }

    /**
     * Emits the start of a method that may be a JDBC driver's way to write, since reflection and method handles have no call
     * site to inspect. It uses two stack slots.
     */
    public static void emitEntryCheck(
            MethodVisitor code, String className, int access, String name, String descriptor) {
        boolean takesQueries = name.equals("execute") || name.equals("executeQuery");
        boolean isStandard = (access & Opcodes.ACC_STATIC) == 0 && (takesQueries || STANDARD_WRITES.contains(name));
        String owner = Type.getInternalName(SqlStatements.class);
        if (isStandard) {
            code.visitVarInsn(Opcodes.ALOAD, 0);
            if (takesQueries) {
                code.visitVarInsn(Opcodes.ALOAD, descriptor.startsWith("(Ljava/lang/String;") ? 1 : 0);
            } else {
                code.visitInsn(Opcodes.ACONST_NULL);
            }
            code.visitMethodInsn(
                    Opcodes.INVOKESTATIC,
                    owner,
                    "enterStandardMethod",
                    "(Ljava/lang/Object;Ljava/lang/Object;)V",
                    false);
        } else if (ProcessStateGuard.isVendorWrite(className, name)) {
            code.visitMethodInsn(Opcodes.INVOKESTATIC, owner, "enterWritingMethod", "()V", false);
        }
    }

    /** {@code statement} is the text or the prepared statement, or null if the method runs no query. */
    public static void enterStandardMethod(Object receiver, @Nullable Object statement) {
        if (receiver instanceof Statement || receiver instanceof ResultSet) {
            String text = findText(statement);
            if (!isQuery(text) || callsUnknownFunction(text)) {
                enterWritingMethod();
            }
        }
    }

    public static void enterWritingMethod() {
        if (!JdbcDrivers.isCallerOfEnteredMethod()) {
            ProcessStateGuard.beforeCall("java/sql/Statement", "execute");
        }
    }

    private static boolean callsUnknownFunction(String text) {
        return CALL.matcher(extractSyntax(text))
                .results()
                .anyMatch(call -> !READ_ONLY_NAMES.contains(call.group(1).toLowerCase(Locale.ROOT)));
    }

    public static PreparedStatement prepareStatement(Connection connection, String text) throws SQLException {
        return recordText(connection.prepareStatement(text), text);
    }

    public static PreparedStatement prepareStatement(
            Connection connection, String text, int resultType, int concurrency) throws SQLException {
        return recordText(connection.prepareStatement(text, resultType, concurrency), text);
    }

    public static PreparedStatement prepareStatement(
            Connection connection, String text, int resultType, int concurrency, int holdability) throws SQLException {
        return recordText(connection.prepareStatement(text, resultType, concurrency, holdability), text);
    }

    private static PreparedStatement recordText(PreparedStatement statement, String text) {
        TEXTS_BY_STATEMENT.put(statement, text);
        return statement;
    }

    private static String findText(@Nullable Object statement) {
        return statement instanceof String text ? text : TEXTS_BY_STATEMENT.getOrDefault(statement, "");
    }
}
