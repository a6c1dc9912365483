import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;

/** Creates a marker file, sets its modification time, and prints that time. */
public class SetTimes {
    public static void main(String[] arguments) throws Exception {
        Path marker = new Path(arguments[0]);
        FileSystem fileSystem = marker.getFileSystem(new Configuration());
        fileSystem.create(marker).close();
        fileSystem.setTimes(marker, Long.parseLong(arguments[1]), -1);
        System.out.println(fileSystem.getFileStatus(marker).getModificationTime());
    }
}
