package dev.cordon.cli.web;

import static dev.cordon.cli.web.Html.render;

import dev.cordon.cli.web.LoadHistory.Sample;
import dev.cordon.protocol.job.ClusterLoad;
import dev.cordon.protocol.job.JobState;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.function.DoubleFunction;
import java.util.function.ToDoubleFunction;

/** Renders the charts of the pools and the link, and names the bottleneck. */
record LoadCharts(ClusterMonitor.Status status, ClusterSnapshot.LeaderView view) {
    private static final double SATURATED_SHARE = 0.85;
    private static final Duration MIN_SPAN = Duration.ofMinutes(2);
    private static final DateTimeFormatter AXIS_FORMAT = DateTimeFormatter.ofPattern("HH:mm:ss", Locale.ROOT);

    Html renderCharts() {
        if (status.samples().isEmpty()) {
            return render("<p>The first measurement is in progress.</p>");
        }
        ClusterLoad load = view.getLoad();
        return render(
                "<p id='bottleneck'><b>Bottleneck:</b> %s.</p><div class='charts'>%s%s%s%s</div><p class='note'>%s Each point is a mean over 20 s.</p>",
                describeBottleneck(),
                renderPoolChart("Trusted pool", load.getTrustedThreads(), Sample::trustedShare),
                renderPoolChart("Untrusted pool", load.getUntrustedThreads(), Sample::untrustedShare),
                renderLinkChart("Link out", Sample::bitsPerSecondOut),
                renderLinkChart("Link in", Sample::bitsPerSecondIn),
                describeLinkRate());
    }

    private String describeBottleneck() {
        Sample last = status.samples().getLast();
        double saturatedRate =
                status.linkBitsPerSecond() > 0 ? SATURATED_SHARE * status.linkBitsPerSecond() : Double.MAX_VALUE;
        if (view.getJobs().stream().noneMatch(job -> job.getState() == JobState.JOB_STATE_RUNNING)) {
            return last.bitsPerSecondOut() >= saturatedRate
                    ? "the link, which carries uploads"
                    : "none, no job is running";
        }
        List<String> saturated = new ArrayList<>();
        if (last.congestedShare() >= 0.5
                || Math.max(last.bitsPerSecondIn(), last.bitsPerSecondOut()) >= saturatedRate) {
            saturated.add("the link");
        } else if (last.untrustedShare() >= SATURATED_SHARE) {
            saturated.add("the untrusted pool");
        }
        if (last.trustedShare() >= SATURATED_SHARE) {
            saturated.add("the trusted pool");
        }
        return saturated.isEmpty() ? "none, neither pool nor the link is saturated" : String.join(" and ", saturated);
    }

    private String describeLinkRate() {
        if (status.linkBitsPerSecond() > 0) {
            return "The link's rate is " + formatRate(status.linkBitsPerSecond()) + ".";
        }
        double measured = Byte.SIZE * view.getLoad().getLinkBytesPerSecond();
        return measured > 0
                ? "The link carried " + formatRate(measured) + " when it was last saturated."
                : "The link has not been saturated, so its rate is unknown.";
    }

    private Html renderPoolChart(String title, int threadCount, ToDoubleFunction<Sample> getShare) {
        DoubleFunction<String> format = share -> Math.round(100 * share) + "%";
        String caption = threadCount == 0
                ? "no thread is reachable"
                : format.apply(getShare.applyAsDouble(status.samples().getLast())) + " of " + threadCount + " threads";
        return renderChart(title, caption, getShare, 1, format);
    }

    /** Bytes are counted as they enter a socket's buffer, so a rate can briefly exceed the link's, and is then clipped. */
    private Html renderLinkChart(String title, ToDoubleFunction<Sample> getRate) {
        double rate = getRate.applyAsDouble(status.samples().getLast());
        double limit = status.linkBitsPerSecond();
        if (limit > 0) {
            return renderChart(
                    title,
                    formatRate(Math.min(rate, limit)) + " of " + formatRate(limit),
                    getRate,
                    limit,
                    LoadCharts::formatRate);
        }
        double peak = Math.max(
                1e6, status.samples().stream().mapToDouble(getRate).max().orElseThrow());
        double step = Math.pow(10, Math.floor(Math.log10(peak)));
        return renderChart(title, formatRate(rate), getRate, Math.ceil(peak / step) * step, LoadCharts::formatRate);
    }

    private Html renderChart(
            String title,
            String caption,
            ToDoubleFunction<Sample> getValue,
            double maximum,
            DoubleFunction<String> format) {
        Instant end = status.snapshot().time();
        Instant start = Collections.min(List.of(status.samples().getFirst().time(), end.minus(MIN_SPAN)));
        double spanMillis = (double) Duration.between(start, end).toMillis();
        Html line = Html.join(status.samples().stream()
                .map(sample -> render(
                        "%s%.1f %.1f",
                        sample.followsGap() || sample.equals(status.samples().getFirst()) ? "M" : "L",
                        1000 * Duration.between(start, sample.time()).toMillis() / spanMillis,
                        100 - 100 * Math.min(1, getValue.applyAsDouble(sample) / maximum))));
        return render(
                """
                <figure><figcaption><b>%s</b> %s</figcaption><div class='y-axis'><span>%s</span><span>%s</span><span>0</span></div>
                <svg preserveAspectRatio='none' viewBox='0 0 1000 100' role='img' aria-label='%s'><path class='grid' d='M0 50H1000'/><path d='%s'/></svg>
                <div class='x-axis'><span>%s</span><span>%s</span></div></figure>""",
                title,
                caption,
                format.apply(maximum),
                format.apply(maximum / 2),
                title,
                line,
                AXIS_FORMAT.format(start.atZone(status.zone())),
                AXIS_FORMAT.format(end.atZone(status.zone())));
    }

    private static String formatRate(double bitsPerSecond) {
        return Html.formatQuantity(Math.rint(bitsPerSecond), "bit/s");
    }
}
