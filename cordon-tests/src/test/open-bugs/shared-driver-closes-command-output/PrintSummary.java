import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;

/** Argument: close, print or fail. */
public class PrintSummary {
  public static void main(String[] arguments) throws IOException {
    switch (arguments[0]) {
      case "close" -> {
        try (Writer writer = new BufferedWriter(new OutputStreamWriter(System.out))) {
          writer.write("first summary\n");
        }
      }
      case "print" -> System.out.println("later summary");
      default -> throw new IOException("the input is missing");
    }
  }
}
