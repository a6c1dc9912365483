package dev.cordon.client.driver;

import dev.cordon.jvm.ProcessStateGuard;
import java.util.regex.Pattern;

/**
 * What a driver may use in a JVM that it shares with others: members that keep no state in the JVM, start no thread, and reach
 * no local file, variable, server or reflection. Names are internal names.
 */
final class SharableLibraries {
    private static final String HADOOP = "org/apache/hadoop/";
    private static final String MAPREDUCE_CLASS = HADOOP
            + "mapred(uce)?/(lib/((input|output|map|reduce|partition|chain|fieldsel)/)?)?"
            + "(?!Cluster|Local|Multithreaded|YARN)[\\w$]+";

    private static final Pattern MEMBER = Pattern.compile(String.join(
            "|",
            "java/lang/(Object|String(Builder|Buffer)?|CharSequence|Character|Boolean|Number|Byte|Short|Integer|Long"
                    + "|Float|Double|(Strict)?Math|Enum|Record|Iterable|Comparable|Runnable|AutoCloseable|Throwable)\\..*",
            "(java|org/apache/hadoop)/[\\w/]+(Exception|Error)\\..*",
            "java/lang/System\\.(exit|out|err|currentTimeMillis|nanoTime|arraycopy|lineSeparator)",
            "java/lang/Class\\.(get(Simple|Canonical)?Name|desiredAssertionStatus|cast|isInstance)",
            "java/lang/Thread\\.(sleep|currentThread|interrupt)",
            "java/(math|text|time(/format|/temporal)?|nio/charset|util/(regex|function|stream|concurrent/atomic))/[\\w$]+\\..*",
            "java/util/(?!Timer|ServiceLoader|\\w*ResourceBundle|Formatter|Scanner)[\\w$]+\\..*",
            "java/util/concurrent/TimeUnit\\..*|java/nio/ByteBuffer\\..*|java/net/URI\\..*",
            "java/io/(Closeable|Data(In|Out)put|(Data|Buffered|ByteArray|Filter)?OutputStream"
                    + "|(OutputStream|Buffered|String)?Writer)\\..*",
            "java/io/Print(Stream|Writer)\\.(print\\w*|format|flush)",
            "(java/util/logging|org/slf4j|org/apache/(log4j|commons/logging))/Log(ger)?(Factory)?"
                    + "\\.(getLog(ger)?|trace|debug|fine|info|warn(ing)?|error|severe|is\\w+Enabled)",
            "org/apache/commons/lang3/StringUtils\\..*|com/google/common/(base/(Preconditions|Joiner|Splitter|Strings)"
                    + "|collect/[\\w$]+)\\..*",
            "dev/cordon/api/.*",
            HADOOP + "conf/(Configur(ed|able)\\..*|Configuration\\.(<init>|[gs]et\\w*|iterator))",
            HADOOP + "util/(Tool|ToolRunner|GenericOptionsParser|Progressable)\\..*",
            HADOOP + "fs/(Path|PathFilter|(Located)?FileStatus|RemoteIterator|ContentSummary|FSDataOutputStream)\\..*",
            HADOOP
                    + "fs/FileSystem\\.(get|exists|is(File|Directory)|delete(OnExit)?|mkdirs|rename|create(NewFile)?|close"
                    + "|getFileStatus|list(Status|Files)|globStatus|getContentSummary|makeQualified|get(Home|Working)Directory)",
            HADOOP
                    + "io/(\\w*Writable(Comparable|Comparator|Utils)?|Text|RawComparator|SequenceFile\\$CompressionType)\\..*",
            MAPREDUCE_CLASS + "\\..*"));

    /** These are within {@link #MEMBER}. With the descriptor, they read a property, load by name, or choose a file system. */
    private static final Pattern EXCLUDED_MEMBER = Pattern.compile(String.join(
            "|",
            "java/lang/(Integer\\.getInteger|Long\\.getLong|Boolean\\.getBoolean).*",
            "java/util/.*\\.parallel.*|java/util/stream/(StreamSupport|Gatherers)\\..*",
            "java/net/URI\\.(toURL.*|<init>\\(Ljava/lang/String;L.*)",
            HADOOP + "fs/Path\\.<init>\\((Ljava/lang/String;){3}.*",
            HADOOP
                    + "(conf/Configuration|mapred/JobConf)\\.(<init>\\((Z|Ljava/lang/String;|Lorg/apache/hadoop/fs/Path;)"
                    + "|add|clear|unset|readFields|deleteLocal|setRestrict|setClassLoader"
                    + "|get(Class|Instances|(Conf)?Resource|Password|Local|File)).*",
            HADOOP + "util/ToolRunner\\.confirmPrompt.*|" + HADOOP + "mapred/JobClient\\.(main|run\\().*",
            HADOOP + "mapred(uce)?/.*\\.add\\w+ToClassPath.*"));

    /** Hadoop may instantiate a class that a driver names, such as an input format. */
    private static final Pattern NAMED_CLASS = Pattern.compile(
            "java/.*|dev/cordon/api/.*|" + HADOOP + "io/(compress/|serializer/)?[\\w$]+|" + MAPREDUCE_CLASS);

    private static final Pattern BOOTSTRAP_CLASS = Pattern.compile(
            "java/lang/(invoke/(LambdaMetafactory|StringConcatFactory)|runtime/(ObjectMethods|SwitchBootstraps))");

    /** A URI of another file system, a variable, a generic option that loads code or settings, or a setting of the whole JVM. */
    private static final Pattern UNSHARABLE_TEXT = Pattern.compile(String.join(
            "|",
            "(^|[\\p{Alnum}\\x01])(?<!cordon):/",
            "(?i:\\b(file|\\w*hdfs|viewfs|har|s3\\w?|gs|abfss?|wasbs?|s?ftp|https?)):(\\x01|$)",
            "\\$\\{",
            "^--?(libjars|conf|fs|jt|tokenCacheFile)\\b",
            "^(-D)?((fs|dfs|ipc|yarn|hadoop)\\.|tmpjars|mapred\\.job\\.tracker"
                    + "|mapreduce\\.(framework|jobtracker|job\\.(counters|credentials)))"));

    private SharableLibraries() {}

    static boolean containsMember(String owner, String name, String descriptor) {
        String member = owner + "." + name;
        return MEMBER.matcher(member).matches()
                && !EXCLUDED_MEMBER.matcher(member + descriptor).matches()
                && (member.equals("java/lang/System.exit") || ProcessStateGuard.findEffect(owner, name) == null);
    }

    static boolean containsNamedClass(String name) {
        return NAMED_CLASS.matcher(name).matches();
    }

    static boolean containsBootstrapClass(String name) {
        return BOOTSTRAP_CLASS.matcher(name).matches();
    }

    /** {@code text} is an argument or a constant, in which U+0001 stands for an operand of a concatenation. */
    static boolean isSharableText(String text) {
        return !UNSHARABLE_TEXT.matcher(text).find();
    }
}
