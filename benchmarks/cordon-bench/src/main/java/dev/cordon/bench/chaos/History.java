package dev.cordon.bench.chaos;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Collects a night's events from any thread. */
public final class History {
    private final long startNanos = System.nanoTime();
    private final List<Event> events = new ArrayList<>();

    long getMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }

    Event.Interval endInterval(long startMillis) {
        return new Event.Interval(startMillis, getMillis());
    }

    synchronized void addEvent(Event event) {
        events.add(event);
    }

    public synchronized List<Event> getEvents() {
        return List.copyOf(events);
    }

    /** Writes one JSON object for each event, whose only key is the event's type. */
    public void writeEvents(Path file) throws IOException {
        ObjectMapper json = new ObjectMapper();
        List<String> lines = new ArrayList<>();
        for (Event event : getEvents()) {
            lines.add(json.writeValueAsString(Map.of(event.getClass().getSimpleName(), event)));
        }
        Files.write(file, lines);
    }
}
