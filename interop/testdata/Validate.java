import ca.uhn.fhir.context.FhirContext;
import ca.uhn.fhir.context.support.DefaultProfileValidationSupport;
import java.nio.file.Files;
import java.nio.file.Path;
import org.hl7.fhir.common.hapi.validation.support.*;
import org.hl7.fhir.common.hapi.validation.validator.FhirInstanceValidator;

/** Validates files against R4, offline, and prints "FILE SEVERITY MESSAGE" for each finding. */
public class Validate {
  public static void main(String[] files) throws Exception {
    var r4 = FhirContext.forR4();
    var support = new ValidationSupportChain(
        new DefaultProfileValidationSupport(r4),
        new InMemoryTerminologyServerValidationSupport(r4),
        new CommonCodeSystemsTerminologyService(r4));
    var validator = r4.newValidator().registerValidatorModule(new FhirInstanceValidator(support));
    for (var file : files) {
      var path = Path.of(file);
      for (var m : validator.validateWithResult(Files.readString(path)).getMessages()) {
        System.out.println(path.getFileName() + " " + m.getSeverity() + " " + m.getLocationString() + ": " + m.getMessage());
      }
      System.out.println(path.getFileName() + " CHECKED");
    }
  }
}
