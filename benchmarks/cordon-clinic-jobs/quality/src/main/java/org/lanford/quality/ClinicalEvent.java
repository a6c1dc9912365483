package org.lanford.quality;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.apache.hadoop.io.Writable;

/** A timestamped observation, used for patient timelines and joins. */
public class ClinicalEvent implements Writable {
    private static final Comparator<ClinicalEvent> ORDER = Comparator.comparingLong(ClinicalEvent::getMinute)
            .thenComparing(ClinicalEvent::getKind)
            .thenComparing(ClinicalEvent::getGroup)
            .thenComparingLong(ClinicalEvent::getAmount);
    private long minute;
    private String kind;
    private String group;
    private long amount;

    public ClinicalEvent() {}

    public ClinicalEvent(LocalDateTime time, String kind, String group, long amount) {
        this.minute = time.toEpochSecond(ZoneOffset.UTC) / 60;
        this.kind = kind;
        this.group = group;
        this.amount = amount;
    }

    /** Copies the reused reducer values into a list in chronological order. */
    public static List<ClinicalEvent> sortEvents(Iterable<ClinicalEvent> values) {
        List<ClinicalEvent> events = new ArrayList<>();
        for (ClinicalEvent value : values) {
            events.add(new ClinicalEvent(value.getTime(), value.kind, value.group, value.amount));
        }
        events.sort(ORDER);
        return events;
    }

    public LocalDateTime getTime() {
        return LocalDateTime.ofEpochSecond(minute * 60, 0, ZoneOffset.UTC);
    }

    public long getMinute() {
        return minute;
    }

    public String getKind() {
        return kind;
    }

    public String getGroup() {
        return group;
    }

    public long getAmount() {
        return amount;
    }

    @Override
    public void write(DataOutput out) throws IOException {
        out.writeLong(minute);
        out.writeUTF(kind);
        out.writeUTF(group);
        out.writeLong(amount);
    }

    @Override
    public void readFields(DataInput in) throws IOException {
        minute = in.readLong();
        kind = in.readUTF();
        group = in.readUTF();
        amount = in.readLong();
    }
}
