"""Outside systems and shims that are away, and calls and replies that are lost or spoilt."""

import contextlib
import time

from driver.record import now_us

from ..relay import RARE_SPOILERS, SPOILERS, SWEEPING
from ..watchers import new_order


class SystemFaults:
    def shim_cut(self, system, whom, way="both", for_s="4"):
        """Cuts a system's first shim off from the replicas, or from its system."""
        shims = ["shim-" + name for name in self._excuse(system)]
        replicas, self._line["holds_calls"] = [r["name"] for r in self._deployment.replicas], whom == "system"
        self._network.cut([link for shim in shims for link in
                           self._links([shim], replicas if whom == "replicas" else [self._standin(shim)], way)])
        time.sleep(float(for_s))
        self._network.heal()

    def takeover(self, system, how):
        """Each of a system's two shims in turn is killed, paused or cut off, for so long that the other must serve."""
        shims, replicas = [s for s in self._shims if s.startswith("shim-" + system)], [r["name"] for r in self._deployment.replicas]
        self._excuse(system)
        self._line["holds_calls"] = how.startswith("system")
        for shim in shims:
            if how in ("kill", "pause"):
                getattr(self._machine, how)(shim)
            else:
                whom, way = how.split("-")
                self._network.cut(self._links([shim], replicas if whom == "replicas" else [self._standin(shim)], way))
            start_us = now_us()
            time.sleep(6)
            self._line.setdefault("standby", []).append({"system": system, "shim": shim, "start_us": start_us, "end_us": now_us()})
            {"kill": self._machine.start, "pause": self._machine.resume}.get(how, lambda _: self._network.heal())(shim)
            time.sleep(2)

    def replies(self, system, harms, share, *company):
        """Lines to and from a system are lost, late or spoilt on a live connection, perhaps during another fault."""
        line, systems, shares = self._line, self._excuse(system), self._shares(harms, float(share))
        if any(system["ordered"] for system in self._deployment.config["system"]):
            shares.pop("lose_request", None)  # A system that skips a call and performs the next is not `ordered`.
        line |= {"needs_person": "spoil" in shares, "holds_calls": "late_request" in shares}
        for name in systems:
            self._relays.harm(name, **shares)
        # Only the orders whose lines are harmed, and those that conflict with them, may be held up.
        sweeps = SWEEPING & set(shares) or float(share) == 1 or any(not fault.startswith(("hiccups", "crash")) for fault in company)
        with contextlib.nullcontext() if sweeps else self._sparing(5):
            self._meanwhile(company, 5)
        for name in systems:
            self._relays.harm(name)

    @staticmethod
    def _shares(harms, share):
        spoilers = [harm for harm in harms.split(",") if harm in SPOILERS | RARE_SPOILERS]
        shares = {harm: share for harm in harms.split(",") if harm not in spoilers}
        return shares | ({"spoil": share, "spoilers": spoilers} if spoilers else {})

    def lost_probe(self):
        """The register's shim is restarted, at a time when the cabinet loses its replies about controlled doses."""
        self._excuse("cabinet")
        self._relays.harm("cabinet", lose=1, only="-controlled:")
        time.sleep(1)
        self._machine.stop("shim-register")
        time.sleep(2)
        self._machine.start("shim-register")
        time.sleep(1)
        self._relays.harm("cabinet")
        time.sleep(4)
        with self._sparing(5):
            time.sleep(9)

    def endless(self):
        """The reply to one order is a line that never ends, however often it is asked for."""
        self._excuse("cabinet")
        self._line["needs_person"] = True
        self._relays.harm("cabinet", endless=1, only=":endless:")
        self._place(new_order("h001", "endless"), 0)
        time.sleep(4)
        with self._sparing(5):
            time.sleep(12)
        self._relays.harm("cabinet")

    def endless_questions(self, count):
        """More orders than there are sockets get no answer, however often it is asked for. Once they are in doubt, they hold up no other."""
        self._excuse("cabinet")
        self._relays.harm("cabinet", lose=1, only=":unanswered-")
        for n in range(int(count)):
            self._place(new_order("h001", f"unanswered-{n}"), 0)
            time.sleep(0.5)
        time.sleep(12)
        with self._sparing(5):
            time.sleep(20)
        self._relays.harm("cabinet")

    def stuck(self, system, harm, for_s):
        """For a while no call reaches a system, which truly says "void" of each. No reply is lost, so nobody is needed."""
        self._excuse(system)
        self._relays.harm(system, **{harm: 1})
        time.sleep(float(for_s))
        self._relays.harm(system)
        time.sleep(8)

    def one_drug(self, system, for_s):
        """A system drops the calls about one drug, and truly says "void" of each."""
        self._excuse(system)
        self._relays.harm(system, lose_request=1, only='"drug":"d0002"')
        with self._sparing(5):
            time.sleep(float(for_s))
        self._relays.harm(system)

    def woken(self, for_s):
        """The cabinet's shim is paused, and the cell a moment later, as when hosts are frozen. They wake after the deadline."""
        replicas = self._replicas()
        self._excuse("cabinet")
        self._machine.pause("shim-cabinet")
        time.sleep(0.3)
        self._machine.pause(*replicas)
        with self._outage(replicas):
            time.sleep(float(for_s))
        self._machine.resume("shim-cabinet", *replicas)

    def short(self, how, system, for_s="9"):
        """An outage of under half the deadline in which no process ends and no reply is thrown away. It excuses nothing."""
        replicas, shims = self._replicas(), [s for s in self._shims if system == "all" or s.startswith("shim-" + system)]
        paused = {"pause-system": sorted({self._standin(shim) for shim in shims}), "pause-shim": shims,
                  "pause-cell": replicas, "pause-three": replicas[:3]}.get(how, [])
        self._machine.pause(*paused)
        if how.startswith("cut-"):
            self._network.cut(self._links(shims, replicas, how[4:]))
        time.sleep(float(for_s))
        self._network.heal()
        self._machine.resume(*paused)
        time.sleep(5)

    def short_cut(self, system, way, for_s):
        """Packets between a shim and its system are dropped for under half the deadline. TCP sends them again, so no order may fail."""
        self._line |= {"holds_calls": True, "fails_none": True}
        self._network.cut(self._links(["shim-" + system], ["standin-" + system], way))
        time.sleep(float(for_s))
        self._network.heal()
        time.sleep(15)

    def hung(self, system, for_s, *company):
        """A system takes calls and answers none."""
        self._excuse(system)
        self._machine.pause("standin-" + system)
        start_us = now_us()
        self._meanwhile(company, float(for_s))
        self._line["away"] = [{"system": system, "start_us": start_us, "end_us": now_us()}]
        self._machine.resume("standin-" + system)

    def long_hang(self, system, for_s):
        """A system hangs for the time of very many calls, and then answers them all. No reply is lost, so nobody is needed."""
        self.hung(system, for_s)
        time.sleep(5)
        self._expect_no_doubt()

    def slow_answers(self):
        """One order's reply is lost, and so are the first answers about it. Later ones take longer than a call may."""
        self._excuse("cabinet")
        self._relays.harm("cabinet", lose=1, only=":slow-answer:")
        self._place(new_order("h001", "slow-answer"), 0)
        with self._sparing(5):
            time.sleep(8)
            self._relays.harm("cabinet", late=1, late_s=(4, 4), only=":slow-answer:")
            time.sleep(45)
        self._expect_no_doubt()
        self._relays.harm("cabinet")

    def away(self, system, for_s, *company):
        with self._away(self._excuse(system)):
            self._meanwhile(company, float(for_s))
