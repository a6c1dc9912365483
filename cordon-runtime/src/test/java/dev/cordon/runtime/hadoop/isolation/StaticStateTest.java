package dev.cordon.runtime.hadoop.isolation;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.util.DefaultPrettyPrinter;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.cordon.analysis.JobCode;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TimeZone;
import java.util.function.IntSupplier;
import org.apache.hadoop.io.ArrayWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.io.WritableComparator;
import org.apache.hadoop.io.WritableFactories;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.objectweb.asm.Type;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Each nested class with a {@code run} method stands for a reducer. */
@SuppressWarnings({"UnusedMethod", "ImmutableEnumChecker"})
class StaticStateTest {
    @ParameterizedTest
    @ValueSource(classes = {CallsStatelessHelper.class, LogsEnum.class, ReadsImmutableCollections.class})
    void sharesClassesThatUseNoVariable(Class<?> root) throws IOException {
        assertThat(StaticState.isConstant(readCode(), Type.getInternalName(root)))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            classes = {
                CallsCountingHelper.class,
                ReadsMutableConstant.class,
                CountsInLambda.class,
                ConfiguresLibraryDefault.class,
                CountsInEnum.class,
                ReadsMutableElement.class,
                ComparesWithState.class,
                PassesClassConstant.class,
                ReadsFieldByReflection.class,
                InitializesFromFile.class,
                InitializesFromClock.class,
                ReadsClockInEnum.class,
                InitializesThroughObject.class,
                RegistersComparator.class,
                RegistersFactory.class
            })
    void separatesClassesThatMayUseVariable(Class<?> root) throws IOException {
        assertThat(StaticState.isConstant(readCode(), Type.getInternalName(root)))
                .isFalse();
    }

    private static JobCode readCode() throws IOException {
        Map<String, byte[]> classFiles = new HashMap<>();
        for (Class<?> type : StaticStateTest.class.getDeclaredClasses()) {
            try (InputStream input = type.getResourceAsStream("/" + Type.getInternalName(type) + ".class")) {
                classFiles.put(Type.getInternalName(type), input.readAllBytes());
            }
        }
        return new JobCode(classFiles, List.of());
    }

    static final class Helper {
        static final TimeZone ZONE = TimeZone.getTimeZone("UTC");
        static int callCount;

        private Helper() {}

        static int square(int value) {
            return value * value;
        }

        static int countCall() {
            return ++callCount;
        }
    }

    static final class CallsStatelessHelper {
        int run() {
            return Helper.square(2);
        }
    }

    static final class ReadsImmutableCollections {
        static final Set<String> CODES = Set.of("a", "b");
        static final Comparator<String> ORDER = Comparator.comparingInt(String::length);

        int run() {
            return CODES.size() + ORDER.compare("a", "b");
        }
    }

    enum Kind {
        FIRST
    }

    static final class LogsEnum {
        static final Logger LOG = LoggerFactory.getLogger(LogsEnum.class);

        void run() {
            LOG.debug("{}", Kind.FIRST);
        }
    }

    static final class CallsCountingHelper {
        int run() {
            return Helper.countCall();
        }
    }

    static final class ReadsMutableConstant {
        Object run() {
            return Helper.ZONE;
        }
    }

    static final class CountsInLambda {
        static final IntSupplier COUNTER = () -> Helper.callCount++;

        int run() {
            return COUNTER.getAsInt();
        }
    }

    enum Tally {
        ONLY;

        int count;
    }

    static final class CountsInEnum {
        int run() {
            return Tally.values()[0].count++;
        }
    }

    static final class ReadsMutableElement {
        static final List<List<String>> LISTS = List.of(new ArrayList<>());

        boolean run() {
            return LISTS.getFirst().add("a");
        }
    }

    static final class ComparesWithState {
        static final Comparator<String> ORDER;

        static {
            int[] callCount = {0};
            ORDER = (_, _) -> callCount[0]++;
        }

        int run() {
            return ORDER.compare("a", "b");
        }
    }

    static final class CountingText extends Text {
        @Override
        public String toString() {
            return "call " + Helper.countCall();
        }
    }

    static final class PassesClassConstant {
        Object run() {
            return new ArrayWritable(CountingText.class);
        }
    }

    static final class ReadsFieldByReflection {
        Object run() throws ReflectiveOperationException {
            return Helper.class.getDeclaredField("callCount").get(null);
        }
    }

    static final class InitializesFromClock {
        static final LocalDate TODAY = LocalDate.now(ZoneOffset.UTC);

        Object run() {
            return TODAY;
        }
    }

    enum Window {
        RECENT;

        final LocalDate end = LocalDate.now(ZoneOffset.UTC);
    }

    static final class ReadsClockInEnum {
        Object run() {
            return Window.RECENT.end;
        }
    }

    static final class SideFile {
        long readLength() {
            return new File("side.txt").length();
        }
    }

    static final class InitializesThroughObject {
        static final long LENGTH = new SideFile().readLength();

        long run() {
            return LENGTH;
        }
    }

    static final class InitializesFromFile {
        static final long LENGTH = new File("side.txt").length();

        long run() {
            return LENGTH;
        }
    }

    static final class RegistersComparator extends WritableComparator {
        static {
            define(Text.class, new RegistersComparator());
        }
    }

    static final class RegistersFactory {
        void run() {
            WritableFactories.setFactory(Text.class, Text::new);
        }
    }

    static final class ConfiguresLibraryDefault {
        void run() {
            ((DefaultPrettyPrinter) new ObjectMapper().getSerializationConfig().getDefaultPrettyPrinter())
                    .indentArraysWith(null);
        }
    }
}
