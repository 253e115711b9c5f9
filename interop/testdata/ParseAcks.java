import ca.uhn.hl7v2.DefaultHapiContext;
import ca.uhn.hl7v2.util.Terser;
import java.nio.file.Files;
import java.nio.file.Path;

/** Parses each file with HAPI's default validation, and prints "FILE VERSION MSA-1", or why it can't. */
public class ParseAcks {
  public static void main(String[] files) throws Exception {
    try (var context = new DefaultHapiContext()) {
      for (var file : files) {
        var path = Path.of(file);
        try {
          var ack = context.getPipeParser().parse(Files.readString(path));
          System.out.println(path.getFileName() + " " + ack.getVersion() + " " + new Terser(ack).get("/MSA-1"));
        } catch (ca.uhn.hl7v2.HL7Exception e) {
          System.out.println(path.getFileName() + " REFUSED " + e.getMessage());
        }
      }
    }
  }
}
