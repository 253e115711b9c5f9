"""Clients that order, cancel, override and list, and note each answer."""

import http.client
import json
import random
import time
from datetime import UTC, datetime

from driver.deployment import Deployment

from .chain import HOMES


class Ward:
    def __init__(self, deployment: Deployment) -> None:
        self.deployment = deployment
        self.answers: list[dict] = []

    def send(self, method: str, path: str, body: dict | None = None, wait_s: int = 2) -> tuple[int, dict]:
        """Tries any replica until one decides. The status is 0 if none has in a minute."""
        headers = {"Authorization": "Bearer " + self.deployment.token, "Content-Type": "application/json", "Prefer": f"wait={wait_s}"}
        until = time.monotonic() + 60
        while time.monotonic() < until:
            address = random.choice(self.deployment.replicas)["url"].removeprefix("https://")
            connection = http.client.HTTPSConnection(address, context=self.deployment.tls, timeout=wait_s + 2)
            try:
                connection.request(method, "/v1/hospitals/" + path, body and json.dumps(body), headers)
                if (response := connection.getresponse()).status not in (429, 503):
                    return response.status, json.loads(response.read())
            except (OSError, http.client.HTTPException):
                pass
            finally:
                connection.close()
            time.sleep(0.3)
        return 0, {}

    def put(self, op: str, hospital: str, order_id: str, body: dict, wait_s: int = 2) -> dict:
        status, answer = self.send("PUT", f"{hospital}/orders/{order_id}/{op}".removesuffix("/order"), body, wait_s)
        self.answers.append({"op": op, "order_id": order_id, "http": status, "body": answer, "at": time.time()})
        return answer

    def treat(self, order_id: str, dice: random.Random) -> None:
        hospital, why = dice.choice(list(HOMES)), {"why": "the doctor says so"}
        order = {"patient": f"p{dice.randrange(12)}", "cabinet": f"c{dice.randrange(6)}", "drug": f"d000{dice.randrange(1, 7)}",
                 "quantity": dice.choice([1, 2, 3]), "ordered_at": datetime.now(UTC).isoformat()}
        if self.put("order", hospital, order_id, order, dice.choice([0, 1, 2])).get("reason") == "dose_limit":
            for _ in range(2):
                self.put("override", hospital, order_id, why, 0)
        if dice.random() < 0.4:
            time.sleep(dice.choice([0, 0.1, 0.3, 2]))
            self.put("cancellation", hospital, order_id, why, 0)
            self.put("override", hospital, order_id, why, 0)

    def list_orders(self) -> list[dict]:
        records: list[dict] = []
        for hospital in HOMES:
            page: dict = {"next": ""}
            while "next" in page:
                _, page = self.send("GET", f"{hospital}/orders?limit=25" + (page["next"] and "&after=" + page["next"]))
                records += page["orders"]
        return records
