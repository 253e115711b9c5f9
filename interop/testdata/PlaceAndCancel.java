import ca.uhn.fhir.context.FhirContext;
import ca.uhn.fhir.rest.client.interceptor.BearerTokenAuthInterceptor;
import ca.uhn.fhir.rest.server.exceptions.BaseServerResponseException;
import ca.uhn.hl7v2.DefaultHapiContext;
import ca.uhn.hl7v2.util.Terser;
import java.io.FileInputStream;
import java.net.URI;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.apache.http.impl.client.HttpClients;
import org.hl7.fhir.r4.model.MedicationRequest;

/**
 * Takes the authority's file, a token, a FHIR base and an MLLP address. It then sends each further argument with one of
 * HAPI's clients, and prints how that went. An argument is an HL7 message, a resource to create or update, or the id of one to cancel.
 */
class PlaceAndCancel {
  public static void main(String[] args) throws Exception {
    trust(args[0]);
    var context = FhirContext.forR4();
    context.getRestfulClientFactory().setHttpClient(HttpClients.createSystem());
    var fhir = context.newRestfulGenericClient(args[2]);
    fhir.registerInterceptor(new BearerTokenAuthInterceptor(args[1]));
    var v2 = new DefaultHapiContext();
    var address = new URI("mllp://" + args[3]);
    var hl7 = v2.newClient(address.getHost(), address.getPort(), true).getInitiator();
    for (var text : java.util.Arrays.copyOfRange(args, 4, args.length)) {
      try {
        if (text.startsWith("MSH")) {
          System.out.println(new Terser(hl7.sendAndReceive(v2.getPipeParser().parse(text))).get("MSA-1"));
        } else if (text.startsWith("{")) {
          var resource = context.newJsonParser().parseResource(text);
          var outcome = resource.getIdElement().hasIdPart() ? fhir.update().resource(resource).execute() : fhir.create().resource(resource).execute();
          System.out.println(outcome.getResponseStatusCode());
        } else {
          var request = fhir.read().resource(MedicationRequest.class).withId(text).execute();
          request.setStatus(MedicationRequest.MedicationRequestStatus.CANCELLED);
          System.out.println(fhir.update().resource(request).execute().getResponseStatusCode());
        }
      } catch (BaseServerResponseException refusal) {
        System.out.println(refusal.getStatusCode());
        System.err.println(refusal.getMessage());
      }
    }
    System.exit(0); // The HL7 client's threads would keep it running.
  }

  static void trust(String file) throws Exception {
    var store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null);
    store.setCertificateEntry("authority", CertificateFactory.getInstance("X.509").generateCertificate(new FileInputStream(file)));
    var managers = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    managers.init(store);
    var tls = SSLContext.getInstance("TLS");
    tls.init(null, managers.getTrustManagers(), null);
    SSLContext.setDefault(tls);
  }
}
