import ca.uhn.hl7v2.DefaultHapiContext;
import ca.uhn.hl7v2.model.v251.message.RDS_O13;
import java.nio.file.Files;
import java.nio.file.Path;

/** Parses each file as an RDS^O13 with HAPI's default validation, and prints its order, control code, patient, drug and amount. */
public class ParseDispenses {
  public static void main(String[] files) throws Exception {
    try (var context = new DefaultHapiContext()) {
      for (var file : files) {
        var message = (RDS_O13) context.getPipeParser().parse(Files.readString(Path.of(file)));
        var order = message.getORDER();
        System.out.println(String.join(" ",
            order.getORC().getPlacerOrderNumber().encode(),
            order.getORC().getOrderControl().getValue(),
            message.getPATIENT().getPID().getPatientIdentifierList(0).getIDNumber().getValue(),
            order.getRXD().getDispenseGiveCode().encode(),
            order.getRXD().getActualDispenseAmount().getValue()));
      }
    }
  }
}
