package dev.cordon.coordinator.schedule;

/** The time for which some map work would occupy all of each resource. */
record ResourceSeconds(double trusted, double untrusted, double link) {
    static final ResourceSeconds ZERO = new ResourceSeconds(0, 0, 0);

    ResourceSeconds add(ResourceSeconds other, double factor) {
        return new ResourceSeconds(
                trusted + factor * other.trusted, untrusted + factor * other.untrusted, link + factor * other.link);
    }

    double getLongest() {
        return Math.max(trusted, Math.max(untrusted, link));
    }

    /** The share of {@code change}, which moves work to the trusted pool, after which that pool takes longest. */
    double findBalancingShare(ResourceSeconds change) {
        return Math.max(
                findShare(untrusted - trusted, change.trusted - change.untrusted),
                findShare(link - trusted, change.trusted - change.link));
    }

    private static double findShare(double gapSeconds, double closedSeconds) {
        return gapSeconds > 0 && closedSeconds > 0 ? Math.min(1, gapSeconds / closedSeconds) : 0;
    }
}
