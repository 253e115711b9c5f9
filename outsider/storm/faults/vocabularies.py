"""A hospital's vocabulary changes, one replica at a time, while its HL7 and FHIR senders resend."""

import collections
import functools
import itertools
import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from driver.doors import fhir_request, hl7_message
from driver.record import whole_lines

from ..senders import ODD
from ..watchers import new_order

RXNORM = "http://www.nlm.nih.gov/research/umls/rxnorm"
# Every message asks for 4 mg of the code 197361. Each table gives a drug, its code, and the milligrams in one item.
TABLES = [("d0001", "197361", 2), ("d0002", "197361", 4), ("d0002", "197362", 4), ("d0001", "197361", 1)]
MEANINGS = {(drug, 4 // mg) for drug, code, mg in TABLES if code == "197361"}


class Vocabularies:
    def vocabularies(self):
        config, stopping = self._deployment.folder / "unidose.toml", threading.Event()
        first = config.read_text()
        self._install(config, first, *TABLES[0])
        with ThreadPoolExecutor(8) as pool:
            senders = [pool.submit(self._keep_resending, door, n, stopping) for door in ("hl7", "fhir") for n in range(4)]
            try:
                for table in TABLES[1:]:
                    time.sleep(2)
                    self._install(config, first, *table)
                time.sleep(2)
            finally:
                stopping.set()
        self._judge_resends({name: answers for sender in senders for name, answers in sender.result().items()})

    def _install(self, config, first, drug, code, mg):
        config.write_text(f'{first}\n[[vocabulary]]\nhospitals = ["{ODD}"]\n\n'
                          f'[[vocabulary.drug]]\nid = "{drug}"\ncodes = ["RXNORM|{code}"]\nper_item = {{mg = "{mg}"}}\n')
        for name in self._replicas():
            self._machine.kill(name)
            self._machine.start(name)
            self._machine.await_ready()
            time.sleep(1)

    def _keep_resending(self, door, number, stopping):
        """Returns the answers to each order, in their order. One that was refused is not sent again."""
        answers, sends = collections.defaultdict(list), {}
        for n in itertools.count():
            if is_last := stopping.wait(0.05):
                due = list(sends)
            else:
                name = f"worded-{door}-{number}-{n}"
                sends[name] = functools.partial(getattr(self, "_send_" + door), new_order(ODD, name, quantity=4))
                due = [name, *self._random.sample(list(sends), min(2, len(sends)))]
            for name in due:
                if "refused" not in answers[name]:
                    answers[name].append(sends[name]())
            if is_last:
                return answers

    def _send_hl7(self, order):
        ack = self._hl7(hl7_message(order | {"drug": "197361^^RXNORM"}, self._deployment.token, False)[:-1] + "|mg\r")
        return "dispensed" if "MSA|AA" in ack else "refused" if ack else "unknown"

    def _send_fhir(self, order):
        method, path, body = fhir_request("order", order)
        body["medicationCodeableConcept"] = {"coding": [{"system": RXNORM, "code": "197361"}]}
        body["dispenseRequest"]["quantity"]["unit"] = "mg"
        status, _ = self._https(method, path, json.dumps(body), kind="application/fhir+json")
        return "dispensed" if status in (200, 201) else "refused" if status else "unknown"

    def _judge_resends(self, answers):
        left = collections.defaultdict(list)
        for line in (json.loads(text) for text in whole_lines(self._log("cabinet")) if "worded-" in text):
            if line.get("reply", {}).get("released"):
                left[line["request"]["order_id"]].append((line["request"]["drug"], line["request"]["quantity"]))
        for name, told in answers.items():
            if len(left[name]) > 1 or not set(left[name]) <= MEANINGS:
                self._found("meaning", f"{left[name]} left for {name}, which is 4 mg of one drug")
            elif set(told) - {"unknown"} != {"dispensed" if left[name] else "refused"}:
                self._found("resend", f"{left[name]} left for {name}, whose sender was told {told}")
        self._line["told"] = collections.Counter(answer for told in answers.values() for answer in told)
        for door in "hl7", "fhir":
            if {dose for name, doses in left.items() if door in name for dose in doses} < MEANINGS or not self._line["told"]["refused"]:
                raise OSError(f"not every table was in force at the {door} door, so this test of vocabularies shows nothing")
