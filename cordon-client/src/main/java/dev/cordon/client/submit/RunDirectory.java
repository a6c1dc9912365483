package dev.cordon.client.submit;

import dev.cordon.storage.CatalogClient;
import java.io.FileNotFoundException;
import java.io.IOException;

/**
 * A batch run's markers in the catalog. Job reports cannot show that a run is incomplete, because a client that died, or
 * a driver that failed early, has not submitted its jobs.
 */
public record RunDirectory(CatalogClient catalog, String runId) {
    String getPath() {
        return "/.cordon/runs/" + runId;
    }

    public void markIncomplete() throws IOException {
        catalog.makeDirectory(getIncompleteMarker());
    }

    /** Call when every driver has succeeded. */
    public void markComplete() throws IOException {
        try {
            catalog.deletePath(getIncompleteMarker(), false);
        } catch (FileNotFoundException ignored) {
            // Another client has resumed and completed the run.
        }
    }

    public boolean isIncomplete() throws IOException {
        return !runId.isEmpty() && catalog.findStatus(getIncompleteMarker()).isPresent();
    }

    private String getIncompleteMarker() {
        return getPath() + "/incomplete";
    }
}
