import java.io.InputStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;

/** Arguments: hflush|flush|read. Writes a progress log in /status until /stop exists, or reads the .txt files there. */
public class StatusFiles {
  public static void main(String[] arguments) throws Exception {
    FileSystem fileSystem = FileSystem.get(new Configuration());
    if (arguments[0].equals("read")) {
      for (FileStatus status : fileSystem.listStatus(new Path("/status"))) {
        if (status.getPath().getName().endsWith(".txt")) {
          Thread.sleep(2000); // Stands for the work on one file.
          try (InputStream input = fileSystem.open(status.getPath())) {
            System.out.write(input.readAllBytes());
          }
        }
      }
      System.out.flush();
      return;
    }
    try (FSDataOutputStream log = fileSystem.create(new Path("/status/progress.log"))) {
      while (!fileSystem.exists(new Path("/stop"))) {
        log.writeBytes("working\n");
        if (arguments[0].equals("hflush")) log.hflush(); else log.flush();
        System.out.println("flushed");
        Thread.sleep(200);
      }
    }
  }
}
