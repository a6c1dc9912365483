import java.io.File;
import java.io.FileWriter;
import java.io.IOException;

/** Appends a line to a local file, and then fails unless the file "repaired" exists. */
public class Ledger {
    public static void main(String[] arguments) throws IOException {
        try (FileWriter ledger = new FileWriter("ledger", true)) {
            ledger.write("total\n");
        }
        System.exit(new File("repaired").exists() ? 0 : 1);
    }
}
