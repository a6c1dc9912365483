package dev.cordon.trusted.task;

import java.nio.file.Files;
import java.nio.file.Path;

/** Waits for the file that {@code gate} names. */
public class GatedMapper extends BracketingMapper {
    @Override
    protected void cleanup(Context context) throws InterruptedException {
        while (!Files.exists(Path.of(context.getConfiguration().get("gate")))) {
            Thread.sleep(50);
        }
    }
}
