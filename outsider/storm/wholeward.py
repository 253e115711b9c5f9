"""A ward that also cancels through HL7 and FHIR, sometimes for the wrong patient, and pages through lists."""

import secrets

from checker.claims import OVERRIDE, cancellation_status

from .overriders import OverridingWard
from .ward import StrictDoors

STATES = ("pending", "in_doubt", "dispensed", "rejected", "failed")
# A walk may meet a fault or a move between two pages. It gives up after so many attempts.
WALK_ATTEMPTS = 6


class WholeWard(OverridingWard):
    def _send_cancellation(self, doors: StrictDoors, order: dict) -> int:
        if order["order_id"].endswith(OVERRIDE) or self._random.random() < 0.2:
            return super()._send_cancellation(doors, order)
        return self._cancel_by_message(doors, order, self._random.choice([order["patient"], None]))

    def _cancel_by_message(self, doors: StrictDoors, order: dict, patient: str | None) -> int:
        request = {"hospital": order["hospital"], "order_id": order["order_id"]} | ({"patient": patient} if patient else {})
        status, body = self._attempt(doors, self._random.choice(["hl7", "fhir"]), "cancel", request, waits_s=(0, 0, 0, 1))
        return cancellation_status(body) if isinstance(body, str) else status

    def _attempt(self, doors: StrictDoors, door: str, op: str, request: dict, flaw: str | None = None,
                 waits_s: tuple[int, ...] = (0, 1, 3, 3)) -> tuple[int, dict | str | None]:
        """Only an order that was admitted is cancelled for another patient, since that would otherwise take its id."""
        status, body = super()._attempt(doors, door, op, request, flaw, waits_s)
        if op == "order" and status == 202 and self._random.random() < 0.3:
            self._cancel_by_message(doors, request, "stranger")
        return status, body

    def _read_doses(self, doors: StrictDoors, order: dict | None = None) -> None:
        if self._random.random() < 0.3:
            self._walk(doors, order or self._recent())
        else:
            super()._read_doses(doors, order)

    def _walk(self, doors: StrictDoors, order: dict) -> None:
        """Each page is asked of any replica."""
        pick = self._random.choice
        request = {"hospital": order["hospital"], "walk": secrets.token_hex(8), "limit": pick([1, 3, 10])}
        request |= pick([{}, {"patient": order["patient"]}]) | pick([{}, {"state": pick(STATES)}])
        for _ in range(WALK_ATTEMPTS):
            status, page = self._attempt(doors, "json", "list", request)
            if status == 200 and isinstance(page, dict):
                if "next" not in page:
                    return
                request = request | {"after": page["next"]}
