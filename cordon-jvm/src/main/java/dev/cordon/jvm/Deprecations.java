package dev.cordon.jvm;

import com.google.common.collect.Sets;
import com.google.common.io.ByteSource;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import org.apache.hadoop.conf.Configuration;
import org.jspecify.annotations.Nullable;
import org.w3c.dom.Element;
import org.w3c.dom.NodeList;
import org.xml.sax.SAXException;

/**
 * A snapshot of Hadoop's JVM-wide table of deprecated setting names, which has no public accessor.
 *
 * @param context Hadoop's immutable table, or null if no job code of this JVM had added to it
 */
public record Deprecations(@Nullable Object context) {
    /** The table before the first addition by job code. By then Hadoop's static initializers have added MapReduce's names. */
    private static final AtomicReference<@Nullable Object> ORIGINAL_CONTEXT = new AtomicReference<>();

    /** Precedes a call of {@code Configuration.addDeprecation} by job code. */
    static void beforeAddition() {
        ORIGINAL_CONTEXT.compareAndSet(null, getContextReference().get());
    }

    static Deprecations capture() {
        return new Deprecations(
                ORIGINAL_CONTEXT.get() == null ? null : getContextReference().get());
    }

    void restore() {
        if (ORIGINAL_CONTEXT.get() instanceof Object original) {
            getContextReference().set(context != null ? context : original);
        }
    }

    /**
     * Adds to {@code job}, which was parsed from {@code jobXml}, the settings whose names the driver has deprecated. Hadoop's
     * parser has kept only their new names, but a task does not have the driver's deprecations.
     */
    public static void copyDeprecatedSettings(ByteSource jobXml, Configuration job) throws IOException {
        if (!(ORIGINAL_CONTEXT.get() instanceof Object original)) {
            return;
        }
        Set<?> addedNames = Sets.difference(
                listNames(Objects.requireNonNull(getContextReference().get())), listNames(original));
        if (addedNames.isEmpty()) {
            return;
        }
        // Configuration.set would also replace the values of the new names.
        Properties settings = (Properties) invokeGetter(Configuration.class, "getProps", job);
        try (InputStream input = jobXml.openStream()) {
            NodeList properties = DocumentBuilderFactory.newDefaultInstance()
                    .newDocumentBuilder()
                    .parse(input)
                    .getElementsByTagName("property");
            for (int index = 0; index < properties.getLength(); index++) {
                Element property = (Element) properties.item(index);
                if (addedNames.contains(getChildText(property, "name"))) {
                    settings.setProperty(getChildText(property, "name"), getChildText(property, "value"));
                }
            }
        } catch (ParserConfigurationException | SAXException e) {
            throw new IOException("Cannot parse job.xml: " + e.getMessage(), e);
        }
    }

    private static String getChildText(Element parent, String tagName) {
        return parent.getElementsByTagName(tagName).item(0).getTextContent();
    }

    private static Set<?> listNames(Object context) {
        return ((Map<?, ?>) invokeGetter(context.getClass(), "getDeprecatedKeyMap", context)).keySet();
    }

    private static Object invokeGetter(Class<?> owner, String name, Object receiver) {
        try {
            Method getter = owner.getDeclaredMethod(name);
            getter.setAccessible(true);
            return getter.invoke(receiver);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("Cannot call " + owner.getName() + "." + name, e);
        }
    }

    @SuppressWarnings("unchecked")
    private static AtomicReference<Object> getContextReference() {
        try {
            Field field = Configuration.class.getDeclaredField("deprecationContext");
            field.setAccessible(true);
            return (AtomicReference<Object>) field.get(null);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("Cannot read Configuration.deprecationContext", e);
        }
    }
}
