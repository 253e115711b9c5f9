import java.time.OffsetDateTime;
import org.openapitools.client.ApiClient;
import org.openapitools.client.ApiException;
import org.openapitools.client.api.DefaultApi;
import org.openapitools.client.model.*;

/** Takes a replica's URL, a token and a hospital. It does a ward's work through the generated client, and prints what generated_test.go expects. */
class GeneratedClient {
  static final String WAIT = "wait=60";

  interface Call<T> {
    T make() throws ApiException;
  }

  static <T> T insist(Call<T> call) throws Exception {
    while (true) {
      try {
        return call.make();
      } catch (ApiException refusal) {
        if (refusal.getCode() != 429 && refusal.getCode() != 503) throw refusal;
        Thread.sleep(100);
      }
    }
  }

  public static void main(String[] args) throws Exception {
    var client = new ApiClient();
    client.updateBaseUri(args[0]);
    client.setRequestInterceptor(request -> request.header("Authorization", "Bearer " + args[1]));
    var api = new DefaultApi(client);
    var h = args[2];
    var now = OffsetDateTime.now();

    var first = new Order().patient("ann").cabinet("c1").drug("d0010").quantity(1).orderedAt(now);
    say("placed", insist(() -> api.placeOrder(h, "o1", first, WAIT)).getState());
    say("resent", insist(() -> api.placeOrder(h, "o1", first, WAIT)).getState());
    say("read", insist(() -> api.getOrder(h, "o1")).getState());
    var clash = new Order().patient("ann").cabinet("c1").drug("d0011").quantity(1).orderedAt(now);
    say("clash", insist(() -> api.placeOrder(h, "o2", clash, WAIT)).getReason());
    say("outlook", insist(() -> api.getOutlook(h, "o2", WAIT)).getInteracting().get(0).getOrderId());
    say("override", insist(() -> api.overrideOrder(h, "o2", new OverrideOrderRequest().why("sepsis"), WAIT)).getState());
    say("cancelled", insist(() -> api.cancelOrder(h, "o3", new Why().why("a slip"), WAIT)).getOrderId());
    say("listed", insist(() -> api.listOrders(h, "ann", "dispensed", null, null)).getOrders().size());
    say("doses", insist(() -> api.getDoses(h, "ann", WAIT)).getDoses().size());
    say("event", insist(() -> api.listEvents(h, null, null, WAIT)).getEvents().get(0).getOrderId());

    var terms = new Terms().patient("ann").drug("d0004").quantity(1).start(now).end(now.plusDays(1)).asOf(now);
    say("prescribed", insist(() -> api.prescribe(h, "rx1", terms, WAIT)).getStatus());
    var hold = new StatusChange().status(StatusChange.StatusEnum.HELD).asOf(now.plusSeconds(1)).why("fasting");
    say("held", insist(() -> api.setPrescriptionStatus(h, "rx1", hold, WAIT)).getStatus());
    say("linked", insist(() -> api.linkPatients(h, "ann", "anne", new Link().asOf(now).why("a merger"), WAIT)).getLinked());
    var taken = new Movement().kind(MovementKind.TAKEN).patient("bob").cabinet("c1").drug("d0004").quantity(1).at(now).by("a nurse");
    say("moved", insist(() -> api.reportMovement(h, "m1", taken, WAIT)).getState());
    say("ledger", insist(() -> api.getLedger(h, now.minusHours(1), now.plusHours(1), null, "d0004", null, null, null)).getLines().get(0).getPatient());

    say("slot", insist(() -> api.export(WAIT, 0L, null)).getThrough() > Integer.MAX_VALUE);
    say("cell", insist(api::getStatus).getCell());
  }

  static void say(String what, Object answer) {
    java.lang.System.out.println(what + " " + answer);
  }
}
