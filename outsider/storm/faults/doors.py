"""Orders that must mean the same at every door."""

import itertools
import json

from driver.doors import fhir_request, hl7_message, json_request

from ..senders import ODD, _iso, _stamp
from ..watchers import new_order

DOORS = ("json", "fhir", "hl7")
MINUTE_H = 1 / 60


class Doors:
    def ndc_resends(self):
        """An order for a drug code with hyphens is placed at each door, and resent at each. The formulary does not list it."""
        for first, second in itertools.product(DOORS, repeat=2):
            order = new_order(ODD, f"ndc-{first}-{second}", "0002-1433-80")
            self._order_at(first, order)
            if "not_on_formulary" not in (answer := self._order_at(second, order)):
                self._found("one-answer", f"an order for an NDC through {first}, resent through {second}, got {answer}")

    def short_periods(self):
        """A dose was due for two minutes, and those ended two minutes ago."""
        start_h, end_h = -4 * MINUTE_H, -2 * MINUTE_H
        self._hl7(hl7_message(new_order(ODD, "short-hl7"), self._deployment.token, False) + f"TQ1|1||||||{_stamp(start_h)}|{_stamp(end_h)}\r")
        method, path, body = fhir_request("order", new_order(ODD, "short-fhir"))
        body["dispenseRequest"]["validityPeriod"] = {"start": _iso(start_h), "end": _iso(end_h)}
        self._https(method, path, json.dumps(body), kind="application/fhir+json")
        if left := self._odd_releases():
            self._found("meaning", f"doses left after their end: {left}")

    def _order_at(self, door, order):
        if door == "hl7":
            return self._hl7(hl7_message(order, self._deployment.token, False))
        make, kind = (json_request, "application/json") if door == "json" else (fhir_request, "application/fhir+json")
        method, path, body = make("order", order)
        return self._https(method, path, json.dumps(body), kind=kind)[1]
