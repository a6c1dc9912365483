package dev.cordon.client.driver;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.xml.XmlEscapers;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URL;
import java.net.URLConnection;
import java.net.URLStreamHandler;
import java.util.HashMap;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.mapreduce.util.ConfigUtil;
import org.jspecify.annotations.Nullable;

/**
 * The configuration files that a driver's class loader supplies, from memory. Hadoop parses them again for every
 * {@code Configuration}, so the defaults are served without their descriptions, and YARN's and HDFS's are left out.
 */
public final class HadoopResources {
    static final String EMPTY_NAME = "cordon-empty.xml";

    private static final Map<String, String> CORE_DEFAULTS = readDefaults("core-default.xml");
    private static final Map<String, String> MAPRED_DEFAULTS = readDefaults("mapred-default.xml");
    private static final URL CORE_DEFAULTS_URL = createUrl("core-default.xml", CORE_DEFAULTS);
    private static final URL MAPRED_DEFAULTS_URL = createUrl("mapred-default.xml", MAPRED_DEFAULTS);
    private static final URL EMPTY_URL = createUrl(EMPTY_NAME, Map.of());

    private final URL siteUrl;

    HadoopResources(Map<String, String> siteSettings) {
        siteUrl = createUrl("site.xml", siteSettings);
    }

    /** Returns the unexpanded built-in default of a setting. */
    public static @Nullable String getDefault(String name) {
        return MAPRED_DEFAULTS.getOrDefault(name, CORE_DEFAULTS.get(name));
    }

    @Nullable
    URL findResource(String name) {
        return switch (name) {
            case "core-default.xml" -> CORE_DEFAULTS_URL;
            case "mapred-default.xml" -> MAPRED_DEFAULTS_URL;
            case "core-site.xml", "mapred-site.xml" -> siteUrl;
            case "yarn-default.xml", "yarn-site.xml", "hdfs-default.xml", "hdfs-site.xml", EMPTY_NAME -> EMPTY_URL;
            default -> null;
        };
    }

    private static Map<String, String> readDefaults(String resourceName) {
        // Registers MapReduce's resources now; doing so later makes every existing Configuration reload.
        ConfigUtil.loadResources();
        Configuration configuration = new Configuration(false);
        configuration.addResource(Configuration.class.getClassLoader().getResource(resourceName));
        Map<String, String> settings = new HashMap<>();
        configuration.forEach(entry -> settings.put(entry.getKey(), entry.getValue()));
        return Map.copyOf(settings);
    }

    private static URL createUrl(String name, Map<String, String> settings) {
        StringBuilder xml = new StringBuilder("<configuration>");
        settings.forEach((key, value) -> xml.append("<property name=\"")
                .append(XmlEscapers.xmlAttributeEscaper().escape(key))
                .append("\" value=\"")
                .append(XmlEscapers.xmlAttributeEscaper().escape(value))
                .append("\"/>"));
        byte[] content = xml.append("</configuration>").toString().getBytes(UTF_8);
        try {
            return URL.of(URI.create("memory:/" + name), new MemoryHandler(content));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static final class MemoryHandler extends URLStreamHandler {
        private final byte[] content;

        MemoryHandler(byte[] content) {
            this.content = content;
        }

        @Override
        protected URLConnection openConnection(URL location) {
            return new URLConnection(location) {
                @Override
                public void connect() {}

                @Override
                public InputStream getInputStream() {
                    return new ByteArrayInputStream(content);
                }
            };
        }
    }
}
