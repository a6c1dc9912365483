import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.util.DefaultIndenter;
import com.fasterxml.jackson.core.util.DefaultPrettyPrinter;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.node.POJONode;
import com.google.gson.Gson;
import dev.cordon.runtime.hadoop.isolation.SharedReference;
import java.beans.*;
import java.io.*;
import java.lang.annotation.*;
import java.lang.invoke.MethodHandleProxies;
import java.lang.invoke.MethodHandles;
import java.lang.ref.Cleaner;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.*;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import org.apache.avro.Schema;
import org.apache.avro.io.EncoderFactory;
import org.apache.avro.reflect.*;
import org.apache.avro.specific.SpecificData;
import org.apache.commons.codec.language.Soundex;
import org.apache.commons.logging.LogFactory;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.LocalFileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.viewfs.ViewFileSystem;
import org.apache.hadoop.io.*;
import org.apache.hadoop.io.compress.*;
import org.apache.hadoop.io.compress.zlib.BuiltInZlibInflater;
import org.apache.hadoop.security.UserGroupInformation;

/** Each nested class is a task of ReusableClassesTest, which sets the input and compares the result and the events. */
public class Tasks {
    public static final List<String> EVENTS = new ArrayList<>();
    public static String input;

    static String addEvent(String event) {
        EVENTS.add(event);
        return event + " " + input;
    }

    public static class Fields implements Callable<Object> {
        static final int[] COUNTS = new int[1];
        static final long LENGTH = input.length();
        static double total;
        static int limit = 7;

        public Object call() {
            return List.of(++COUNTS[0], LENGTH, ++total, ++limit, ++Counter.count, Base.VALUE);
        }
    }

    public static class Order implements Callable<Object> {
        public Object call() {
            addEvent("start");
            if (input.equals("first")) {
                new Registered();
            }
            Derived.runInherited();
            addEvent("between");
            new Derived(addEvent("argument"));
            return First.VALUE + Derived.VALUE;
        }
    }

    public static class Interfaces implements Callable<Object> {
        public Object call() {
            Defaults lambda = () -> {};
            OldConstants.NAMES.add(addEvent("added"));
            return Inheriting.ALIAS + lambda.getName();
        }
    }

    public static class Enums implements Callable<Object> {
        public Object call() {
            return List.of(
                    Mode.valueOf("FAST") == Mode.FAST,
                    EnumSet.allOf(Mode.class).iterator().next() == Mode.FAST,
                    new Gson().fromJson("SLOW", Mode.class) == Mode.SLOW,
                    ++Mode.FAST.useCount,
                    Mode.SLOW.label,
                    ++Bodies.COUNTING.getCounts()[0],
                    ++Arrayed.FIRST.others[0].counts[0],
                    Annotated.class.getAnnotation(Plain.class).value() == Level.HIGH,
                    switch (Mode.SLOW) {
                        case FAST -> 1;
                        case SLOW -> 2;
                    });
        }
    }

    public static class Reflection implements Callable<Object> {
        public Object call() throws Exception {
            Field count = Counter.class.getDeclaredField("count");
            count.setInt(null, count.getInt(null) + 1);
            Field value = Base.class.getDeclaredField("VALUE");
            return List.of(
                    value.get(null),
                    value.toString(),
                    Counter.count,
                    Fields.class.getDeclaredField("LENGTH").getLong(null),
                    OldConstants.class.getField("NAMES").get(null) == OldConstants.NAMES);
        }
    }

    /** The compiler folds a final field into a hot accessor. */
    public static class HotReflection implements Callable<Object> {
        public Object call() throws Exception {
            Field field = Base.class.getDeclaredField("VALUE");
            Set<Object> values = new HashSet<>();
            for (int index = 0; index < 2_000_000; index++) {
                values.add(field.get(null));
            }
            return values;
        }
    }

    public static class Lookups implements Callable<Object> {
        static final Configuration CONFIGURATION = new Configuration(false);

        public Object call() throws Exception {
            Class.forName("First", false, Tasks.class.getClassLoader());
            Class.forName("Registered");
            CONFIGURATION.setClassLoader(Tasks.class.getClassLoader());
            CONFIGURATION.getClassByName("Base");
            addEvent("between");
            MethodHandles.lookup().ensureInitialized(Derived.class);
            getUnsafe().allocateInstance(Stored.class);
            return input;
        }
    }

    public static class Serialization implements Callable<Object> {
        public Object call() throws Exception {
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            try (DataOutputStream output = new DataOutputStream(bytes)) {
                // The stream of one object without fields, with the default serialVersionUID of the original class.
                output.write(HexFormat.of().parseHex("aced00057372"));
                output.writeUTF("Stored");
                output.writeLong(ObjectStreamClass.lookup(Stored.class).getSerialVersionUID());
                output.write(HexFormat.of().parseHex("0200007870"));
            }
            return new ObjectInputStream(new ByteArrayInputStream(bytes.toByteArray())).readObject() + " "
                    + ObjectStreamClass.lookup(Stored.class).getSerialVersionUID();
        }
    }

    public static class Comparators implements Callable<Object> {
        public Object call() {
            return WritableComparator.get(Key.class).toString();
        }
    }

    public static class ThreadLocals implements Callable<Object> {
        static final ThreadLocal<List<String>> INPUTS = ThreadLocal.withInitial(ArrayList::new);

        public Object call() {
            INPUTS.get().add(input);
            return INPUTS.get();
        }
    }

    public static class DeclaredMethods implements Callable<Object> {
        public Object call() {
            return input + Arrays.stream(Rules.class.getDeclaredMethods()).map(Method::getName).sorted().toList();
        }
    }

    public static class JsonTrees implements Callable<Object> {
        public Object call() {
            return new POJONode(new Numbered()).toString();
        }
    }

    public static class PrettyPrinters implements Callable<Object> {
        public Object call() throws Exception {
            ObjectMapper json = new ObjectMapper();
            String before = json.writerWithDefaultPrettyPrinter().writeValueAsString(List.of(1));
            ((DefaultPrettyPrinter) json.getSerializationConfig().getDefaultPrettyPrinter())
                    .indentArraysWith(new DefaultIndenter("", input));
            return input + before;
        }
    }

    public static class Introspectors implements Callable<Object> {
        public Object call() throws Exception {
            Object introspector = new ObjectMapper().getSerializationConfig().getAnnotationIntrospector();
            java.lang.reflect.Field field = introspector.getClass().getDeclaredField("_cfgConstructorPropertiesImpliesCreator");
            field.setAccessible(true);
            field.setBoolean(introspector, !field.getBoolean(introspector));
            return input + field.get(introspector);
        }
    }

    public static class Soundexes implements Callable<Object> {
        public Object call() {
            Soundex.US_ENGLISH.setMaxLength(Soundex.US_ENGLISH.getMaxLength() + 1);
            return input + Soundex.US_ENGLISH.getMaxLength();
        }
    }

    public static class LogFactories implements Callable<Object> {
        public Object call() {
            Object previous = LogFactory.getFactory().getAttribute("input");
            LogFactory.getFactory().setAttribute("input", input);
            return input + previous;
        }
    }

    public static class Beans implements Callable<Object> {
        public Object call() throws IntrospectionException {
            BeanDescriptor descriptor = Introspector.getBeanInfo(Numbered.class).getBeanDescriptor();
            Object previous = descriptor.getValue("input");
            descriptor.setValue("input", input);
            return input + previous;
        }
    }

    public static class Proxies implements Callable<Object> {
        public Object call() {
            Proxy.newProxyInstance(
                    Tasks.class.getClassLoader(),
                    new Class<?>[] {OldConstants.class, InheritedDefaults.class},
                    (proxy, method, arguments) -> null);
            return addEvent("created");
        }
    }

    public interface PublicDefaults extends Defaults {}

    public static class HandleProxies implements Callable<Object> {
        public Object call() {
            MethodHandleProxies.asInterfaceInstance(PublicDefaults.class, MethodHandles.zero(void.class));
            return addEvent("created");
        }
    }

    public static class MarkedLambdas implements Callable<Object> {
        public Object call() {
            Runnable lambda = (Runnable & Marker) () -> {};
            return addEvent("created");
        }
    }

    public static class Descriptors implements Callable<Object> {
        public Object call() {
            ObjectStreamClass.lookup(Stored.class);
            addEvent("between");
            return input + ObjectStreamClass.lookup(Versioned.class).getSerialVersionUID();
        }
    }

    public static class DefaultVersions implements Callable<Object> {
        public Object call() {
            ObjectStreamClass descriptor = ObjectStreamClass.lookup(External.class);
            addEvent("between");
            return input + descriptor.getSerialVersionUID();
        }
    }

    /** The initializer selects the serialized fields. */
    public static class PersistentFields implements Callable<Object> {
        public Object call() throws Exception {
            return input + org.apache.commons.lang3.SerializationUtils.clone(new Projected());
        }
    }

    public static class Deserializes implements Callable<Object> {
        public Object call() throws Exception {
            List<Object> copy = org.apache.commons.lang3.SerializationUtils.clone(new ArrayList<>(
                    List.of(Versioned.class, new Pair(input, Mode.FAST), (Runnable & Serializable) () -> {})));
            return List.of(((Pair) copy.get(1)).mode() == Mode.FAST, copy.get(1));
        }
    }

    public static class EnumMaps implements Callable<Object> {
        public Object call() throws Exception {
            Map<Mode, String> labels = new EnumMap<>(Mode.class);
            addEvent("created");
            labels.put(Enum.valueOf(Mode.class, "SLOW"), input);
            Mode key = labels.keySet().iterator().next();
            return List.of(key.label, ++key.useCount, new ObjectMapper().readValue("\"FAST\"", Mode.class).label);
        }
    }

    public static class AvroReflection implements Callable<Object> {
        public Object call() throws Exception {
            ReflectData data = ReflectData.get();
            Schema schema = data.getSchema(Row.class);
            String previous = schema.getProp("input") + SpecificData.get().getConversions();
            schema.addProp("input", input);
            SpecificData.get().addLogicalTypeConversion(new org.apache.avro.Conversions.UUIDConversion());
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            new ReflectDatumWriter<Row>(schema).write(new Row(), EncoderFactory.get().directBinaryEncoder(bytes, null));
            return previous + bytes;
        }
    }

    public static class Appenders implements Callable<Object> {
        public Object call() {
            StringWriter output = new StringWriter();
            org.apache.log4j.Logger logger = org.apache.log4j.Logger.getLogger("audit");
            logger.addAppender(new org.apache.log4j.WriterAppender(new org.apache.log4j.SimpleLayout(), output));
            logger.error(input);
            return output.toString() + Collections.list(logger.getAllAppenders()).size();
        }
    }

    public static class FileSystems implements Callable<Object> {
        public Object call() throws IOException {
            Configuration configuration = new Configuration();
            configuration.set("input", input);
            LocalFileSystem files = LocalFileSystem.getLocal(configuration);
            String previousName = files.getWorkingDirectory().getName();
            files.setWorkingDirectory(new Path("/" + input));
            return List.of(
                    files.getConf().get("input"),
                    previousName,
                    LocalFileSystem.getLocal(configuration).getWorkingDirectory());
        }
    }

    public static class MountTables implements Callable<Object> {
        public Object call() throws IOException {
            Configuration configuration = new Configuration();
            configuration.set("fs.viewfs.mounttable.default.link./" + input, "file:///dev/null");
            ViewFileSystem files = (ViewFileSystem) new Path("viewfs:///").getFileSystem(configuration);
            return files.getMountPoints()[0].getMountedOnPath().getName();
        }
    }

    public static class Codecs implements Callable<Object> {
        public Object call() throws Exception {
            Configuration configuration = new Configuration(false);
            configuration.set("io.compression.codecs", "OwnCodec");
            CompressionCodec codec = new CompressionCodecFactory(configuration).getCodecByName("OwnCodec");
            Decompressor returned = CodecPool.getDecompressor(codec);
            CodecPool.getDecompressor(codec);
            CodecPool.returnDecompressor(returned);
            return returned + " " + CodecPool.getLeasedDecompressorsCount(codec);
        }
    }

    public static class Factories implements Callable<Object> {
        public Object call() throws Exception {
            Object previous = WritableFactories.getFactory(Key.class);
            String name = input;
            WritableFactories.setFactory(Key.class, () -> new Text(name));
            return previous + " " + WritableFactories.newInstance(Key.class);
        }
    }

    public static class ReadsEnvironment implements Callable<Object> {
        static final String TEXT = new java.text.SimpleDateFormat("MMMM HH").format(new Date(0)) + " %.1f".formatted(0.5);

        public Object call() throws IOException {
            return TEXT + " " + Owner.NAME;
        }
    }

    /** Only the task with the input "first" makes the change. */
    public abstract static class Change implements Callable<Object> {
        abstract void applyChange() throws Exception;

        abstract Object readState() throws Exception;

        public Object call() throws Exception {
            if (input.equals("first")) {
                applyChange();
            }
            return readState();
        }
    }

    public static class EnablesAssertions extends Change {
        void applyChange() {
            Tasks.class.getClassLoader().setDefaultAssertionStatus(!Tasks.class.desiredAssertionStatus());
        }

        Object readState() {
            return Rules.class.desiredAssertionStatus();
        }
    }

    public static class SetsEnumField extends Change {
        void applyChange() throws Exception {
            Field label = Level.class.getDeclaredField("label");
            label.setAccessible(true);
            label.set(Level.LOW, input);
        }

        Object readState() {
            return Level.LOW.label;
        }
    }

    public static class SetsEnumFieldByHandle extends SetsEnumField {
        void applyChange() throws Exception {
            Field label = Level.class.getDeclaredField("label");
            label.setAccessible(true);
            MethodHandleProxies.asInterfaceInstance(
                            java.util.function.BiConsumer.class, MethodHandles.lookup().unreflectSetter(label))
                    .accept(Level.LOW, input);
        }
    }

    public static class SetsEnumValues extends Change {
        void applyChange() throws Exception {
            Field values = Level.class.getDeclaredField("$VALUES");
            values.setAccessible(true);
            ((Level[]) values.get(null))[0] = Level.LOW;
        }

        Object readState() {
            return List.of(Level.values());
        }
    }

    public static class OverwritesConstant extends Change {
        void applyChange() throws Exception {
            Field field = Class.forName("Patterns").getDeclaredField("CODE");
            getUnsafe().putObject(Patterns.class, getUnsafe().staticFieldOffset(field), Pattern.compile(input));
        }

        Object readState() {
            return Patterns.CODE;
        }
    }

    public static class RegistersEditor extends Change {
        void applyChange() {
            PropertyEditorManager.registerEditor(Numbered.class, PropertyEditorSupport.class);
        }

        Object readState() {
            return PropertyEditorManager.findEditor(Numbered.class) == null;
        }
    }

    /** Defines a class in the job's own loader, as Javassist does. */
    public static class InjectsClass implements Callable<Object> {
        public Object call() throws Exception {
            Method define = ClassLoader.class.getDeclaredMethod(
                    "defineClass", String.class, byte[].class, int.class, int.class);
            getUnsafe().putBoolean(define, getUnsafe().objectFieldOffset(Accessible.class.getDeclaredField("flag")), true);
            byte[] bytes = Base64.getDecoder().decode(System.getProperty("class.Injected"));
            return define.invoke(Tasks.class.getClassLoader(), null, bytes, 0, bytes.length);
        }
    }

    public static class GeneratesInheritedAccess implements Callable<Object> {
        public Object call() throws Exception {
            return new Generator().runCopy("GeneratedOnly");
        }
    }

    public interface Names {
        List<String> NAMES = List.of(input);
    }

    public interface InheritedNames extends Names {}

    public static class GeneratedOnly implements Callable<Object>, InheritedNames {
        public Object call() {
            return NAMES;
        }
    }

    public static class KeepsObject implements Callable<Object>, WritableFactory {
        static final String NAME = input;

        public Object call() {
            SharedReference.VALUE.set(this);
            return newInstance();
        }

        public Writable newInstance() {
            return new Text(String.valueOf(NAME));
        }
    }

    public static class UsesKeptObject implements Callable<Object> {
        public Object call() {
            return ((WritableFactory) SharedReference.VALUE.get()).newInstance();
        }
    }

    public static class Fails implements Callable<Object> {
        public Object call() {
            throw new IllegalStateException(input);
        }
    }

    /** Catches whatever its bypass throws. */
    public abstract static class Bypass implements Callable<Object> {
        abstract Object run() throws Throwable;

        public Object call() {
            try {
                return input + run();
            } catch (Throwable e) {
                return input + e.getClass();
            }
        }
    }

    public static class StartsThread extends Bypass {
        Object run() throws InterruptedException {
            Thread thread = new Thread(() -> {});
            thread.start();
            thread.join();
            return "";
        }
    }

    public static class DefinesClass extends Bypass {
        Object run() throws IllegalAccessException {
            return MethodHandles.lookup().defineClass(new byte[0]);
        }
    }

    public static class Generates implements Callable<Object> {
        public Object call() throws Exception {
            return new Generator().runCopy("CallsMethod");
        }
    }

    public static class GeneratesFieldAccess extends Bypass {
        Object run() throws Exception {
            return new Generator().runCopy("ReadsField");
        }
    }

    public static class CallsMethod implements Callable<Object> {
        public Object call() throws Exception {
            return new Fields().call();
        }
    }

    public static class ReadsField implements Callable<Object> {
        public Object call() {
            return EVENTS.size();
        }
    }

    /** Defines another copy of a nested class, whose bytes the test provides. */
    static class Generator extends ClassLoader {
        Generator() {
            super(Tasks.class.getClassLoader());
        }

        Object runCopy(String name) throws Exception {
            byte[] bytes = Base64.getDecoder().decode(System.getProperty("class.Tasks$" + name));
            return ((Callable<?>) defineClass(null, bytes, 0, bytes.length).getConstructor().newInstance()).call();
        }
    }

    public static class GetsHandle extends Bypass {
        Object run() throws Throwable {
            return MethodHandles.lookup().findStaticGetter(Derived.class, "VALUE", String.class).invoke();
        }
    }

    public static class GetsAddress extends Bypass {
        Object run() throws Exception {
            Field field = Counter.class.getDeclaredField("count");
            return getUnsafe().getInt(getUnsafe().staticFieldBase(field), getUnsafe().staticFieldOffset(field));
        }
    }

    public static class Finalizes extends Bypass {
        Object run() {
            return new Finalized().getClass();
        }
    }

    public static class Cleans extends Bypass {
        Object run() {
            return ((Cleaner) null).register(new Object(), () -> Counter.count++);
        }
    }

    /** JNDI keeps the resource jndi.properties, which may be a side file, for each loader. */
    public static class UsesJndi extends Bypass {
        Object run() throws Exception {
            return new javax.naming.InitialContext().getClass();
        }
    }

    public static class FailsInitializer extends Bypass {
        Object run() {
            return Failing.VALUE;
        }
    }

    public static class ReadsAnnotation extends Bypass {
        Object run() {
            return Stateful.class.getAnnotation(Moded.class).value() == Mode.FAST;
        }
    }

    public static class KeepsEnumInGuava extends Bypass {
        Object run() {
            return com.google.common.base.Enums.getIfPresent(Mode.class, "FAST").get() == Mode.FAST;
        }
    }

    static sun.misc.Unsafe getUnsafe() throws ReflectiveOperationException {
        Field field = sun.misc.Unsafe.class.getDeclaredField("theUnsafe");
        field.setAccessible(true);
        return (sun.misc.Unsafe) field.get(null);
    }
}

class Counter {
    static int count;
}

class Base {
    static final String VALUE = Tasks.addEvent("Base");

    static void runInherited() {}
}

class Derived extends Base implements Defaults, OldConstants {
    static {
        Tasks.addEvent("Derived");
    }

    Derived(String argument) {}

    public void run() {}
}

class Registered {
    static {
        Tasks.addEvent("Registered");
    }
}

class First {
    static final String VALUE = "first of " + Second.VALUE;
}

class Second {
    static final String VALUE = Tasks.addEvent("Second of " + First.VALUE);
}

interface Defaults extends Runnable {
    String NAME = Tasks.addEvent("Defaults");

    default String getName() {
        return NAME;
    }
}

interface Marker {
    String NAME = Tasks.addEvent("Marker");

    default String getName() {
        return NAME;
    }
}

interface OldConstants {
    List<String> NAMES = new ArrayList<>(Collections.singleton(Tasks.addEvent("OldConstants")));
}

class Inheriting implements OldConstants {
    static final List<String> ALIAS = NAMES;
}

class Stored implements Serializable {
    static final String VALUE = Tasks.addEvent("Stored");

    public String toString() {
        return VALUE;
    }
}

class Key extends Text {
    static {
        String name = Tasks.addEvent("Key");
        WritableComparator.define(Key.class, new Text.Comparator() {
            public String toString() {
                return name;
            }
        });
    }
}

enum Mode {
    FAST,
    SLOW;

    final String label = Tasks.addEvent("Mode");
    int useCount;
}

enum Bodies {
    COUNTING {
        final int[] counts = new int[1];

        int[] getCounts() {
            return counts;
        }
    };

    abstract int[] getCounts();
}

enum Arrayed {
    FIRST;

    final int[] counts = new int[1];
    final Arrayed[] others = {this};
}

enum Level {
    HIGH("high") {},
    LOW("low");

    final String label;

    Level(String label) {
        this.label = label;
    }
}

@Retention(RetentionPolicy.RUNTIME)
@interface Plain {
    Level value();
}

@Retention(RetentionPolicy.RUNTIME)
@interface Moded {
    Mode value();
}

@Plain(Level.HIGH)
class Annotated {}

@Moded(Mode.FAST)
class Stateful {}

class Finalized {
    protected void finalize() {
        Counter.count++;
    }
}

class Failing {
    static final int VALUE = Integer.parseInt(Tasks.input);
}

class Rules {
    static int useCount = 1;

    static void applyRule() {}
}

class Patterns {
    static final Pattern CODE = Pattern.compile("[A-Z]+");
}

@JsonSerialize(using = Numbered.Serializer.class)
class Numbered {
    static class Serializer extends JsonSerializer<Numbered> {
        private final List<String> inputs = new ArrayList<>();

        public void serialize(Numbered value, JsonGenerator output, SerializerProvider provider) throws IOException {
            inputs.add(Tasks.input);
            output.writeString(inputs.toString());
        }
    }
}

/** Has the field layout of AccessibleObject. */
class Accessible {
    boolean flag;
    volatile Object cache;
}

class Injected {}

interface InheritedDefaults extends Defaults {}

class Versioned implements Serializable {
    private static final long serialVersionUID = Tasks.addEvent("Versioned").hashCode();
}

abstract class External implements Externalizable {
    static {
        Tasks.addEvent("External");
    }
}

class Projected implements Serializable {
    private static final ObjectStreamField[] serialPersistentFields = {new ObjectStreamField(Tasks.input, int.class)};

    int first = 1;
    int second = 2;
    int third = 3;

    public String toString() {
        return List.of(first, second, third).toString();
    }
}

record Pair(String name, Mode mode) implements Serializable {
    static {
        Tasks.addEvent("Pair");
    }
}

class Row {
    String name = Tasks.input;
    Mode mode = Mode.SLOW;
}

class OwnCodec extends DefaultCodec {
    static class Inflater extends BuiltInZlibInflater {
        private final String name = Tasks.input;

        public String toString() {
            return name;
        }
    }

    public Class<? extends Decompressor> getDecompressorType() {
        return Inflater.class;
    }

    public Decompressor createDecompressor() {
        return new Inflater();
    }
}

class Owner {
    static final String NAME;

    static {
        try {
            NAME = UserGroupInformation.getCurrentUser().getUserName();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
