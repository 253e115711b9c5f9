"""Faults of the network, and brief pauses. Where three replicas reach each other and every shim all through, they excuse nothing."""

import contextlib
import itertools
import time

from driver.faults import SYSTEMS

from ..network import between, both_ways

HOLD_S = 7  # How long a cut lasts: longer than a cell may stall.


class LinkFaults:
    def isolate(self, count, way="both", whom="all"):
        """Cuts the leader and count - 1 others off from their peers, and perhaps from the shims."""
        replicas = self._replicas()
        victims, rest = replicas[:int(count)], replicas[int(count):] + (self._shims if whom == "all" else [])
        self._hold(self._links(victims, rest, way), replicas[:1])

    def lose_zone(self, shims):
        """The leader's zone is cut off from all else, and with it the first or the second shim of each system."""
        leader, nodes = self._replicas()[0], self._deployment.nodes
        zone = [r["name"] for r in self._deployment.replicas if r["zone"] == nodes[leader]["zone"]]
        lost = zone + [shim for shim in self._shims if shim.endswith("-2") == (shims == "second")]
        self._hold(both_ways(lost, [name for name in nodes if name not in lost]), zone, 15)

    def tangle(self):
        """Cuts links at random, each way by itself, but for those among three replicas and from them to the shims."""
        replicas = self._replicas()
        three = self._random.sample(replicas, 3)
        spared = set(both_ways(three, three + self._shims))
        links = [link for link in set(both_ways(replicas, replicas + self._shims)) - spared if self._random.random() < 0.6]
        self._line["three"] = three
        self._hold(sorted(links), replicas[:1])

    def bridge(self, kept):
        """The leader keeps only so many of its peers, and they keep everybody."""
        replicas = self._replicas()
        self._hold(both_ways(replicas[:1], replicas[1 + int(kept):]), replicas[:1])

    def shimless(self, count, way="both"):
        """The leader and count - 1 others lose the shims, and keep their peers."""
        replicas = self._replicas()
        self._hold(self._links(replicas[:int(count)], self._shims, way), replicas[:1])

    def scatter(self, way):
        """The replicas keep each other, and each shim keeps at least three of them, but no replica keeps every shim."""
        replicas, shims = self._replicas(), self._random.sample(["shim-formulary", "shim-cabinet", "shim-register"], 3)
        lost = replicas[:2], replicas[2:4], replicas[4:]
        self._hold([link for shim, some in zip(shims, lost) for link in self._links(some, [shim], way)], replicas[:1])

    def lossy(self, count, percent):
        replicas = self._replicas()
        self._network.cut(both_ways(replicas[:int(count)], replicas + self._shims), int(percent))
        self._hold([], replicas[:1])

    def slow(self, count, ms):
        replicas = self._replicas()
        self._network.delay(set(both_ways(replicas[:int(count)], replicas + self._shims)), int(ms) / 1000)
        self._hold([], replicas[:1])

    def flap(self):
        """Whoever leads is cut off, one way or both, for about as long as an election takes."""
        with self._outage(self._replicas()[:1]):
            for _ in range(14):
                leader, *rest = self._replicas()
                self._network.cut(self._links([leader], rest, self._random.choice(["both", "deaf", "mute"])))
                time.sleep(self._random.uniform(0.08, 0.6))
                self._network.heal()
                time.sleep(self._random.uniform(0, 0.3))

    def resets(self):
        """Connections between nodes are reset, over and over."""
        replicas = self._replicas()
        with self._outage(replicas[:1]):
            for _ in range(14):
                self._network.reset(both_ways(self._random.sample(replicas, 2), replicas + self._shims))
                time.sleep(self._random.uniform(0.02, 0.15))
                self._network.heal()
                time.sleep(self._random.uniform(0.1, 0.5))

    def hiccups(self):
        """Whoever leads is paused for 100 to 300 ms, over and over."""
        with self._outage(self._replicas()[:1]):
            for _ in range(16):
                leader = self._replicas()[0]
                self._machine.pause(leader)
                time.sleep(self._random.uniform(0.1, 0.3))
                self._machine.resume(leader)
                time.sleep(self._random.uniform(0, 0.4))

    def cut_then_crash(self, damage):
        """Two followers miss a while. Then two of the three that have it all crash, perhaps losing it."""
        replicas = self._replicas()
        self._random.shuffle(replicas)
        behind, victims = replicas[:2], replicas[2:4]
        self._prepare(damage, victims)
        self._network.cut(both_ways(behind, replicas[2:] + self._shims))
        self._linger()
        self._machine.kill(*victims)
        self._line["excuses"].append("majority")
        self._damage(damage, victims)
        self._network.heal()
        self._network.cut(both_ways(replicas[4:], replicas[:4]))
        self._machine.start(*victims)
        time.sleep(3)
        self._network.heal()

    def neighbour(self, how):
        """One cell is dead, paused or cut off from the shims for longer than the deadline. That excuses nothing in the other."""
        replicas = self._replicas()
        sick = self._line["sick_cell"] = self._deployment.nodes[replicas[0]]["cell"]
        self._line["excuses"] = [*SYSTEMS, "majority"]
        if how in ("kill", "pause"):
            getattr(self._machine, how)(*replicas)
        else:
            self._network.cut(self._links(replicas, self._shims, how))
        with self._outage([next(r["name"] for r in self._deployment.replicas if r["cell"] != sick)]):
            time.sleep(HOLD_S)
        {"kill": self._machine.start, "pause": self._machine.resume}.get(how, lambda *_: self._network.heal())(*replicas)

    def split(self):
        """Each zone by itself."""
        replicas = self._replicas()
        groups = replicas[:2], replicas[2:4], replicas[4:]
        self._hold([link for a, b in itertools.permutations(groups, 2) for link in between(a, b)], replicas, 4)

    def mayhem(self, for_s):
        """Any links, any pauses and any crashes, changing several times a second."""
        self._line |= {"excuses": [*SYSTEMS, "majority"], "holds_calls": True}
        nodes, until = [r["name"] for r in self._deployment.replicas] + self._shims, time.monotonic() + float(for_s)
        links = between(nodes, nodes) + [link for shim in self._shims for link in both_ways([shim], [self._standin(shim)])]
        while time.monotonic() < until:
            share, victims = self._random.choice([0.1, 0.2, 0.4]), self._random.sample(nodes, self._random.randint(0, 3))
            self._network.cut([link for link in links if self._random.random() < share])
            harm, mend = self._random.choice([(self._machine.pause, self._machine.resume), (self._machine.kill, self._machine.start)])
            harm(*victims)
            time.sleep(self._random.uniform(0.1, 1.5))
            self._network.heal()
            mend(*victims)
            time.sleep(self._random.uniform(0, 0.8))

    def _hold(self, links, victims, for_s=None):
        self._line["cut"] = ["{}>{}".format(*link) for link in links]
        self._network.cut(links)
        with self._outage(victims), self._sparing(5) if links and len(victims) < 3 else contextlib.nullcontext():
            time.sleep(for_s or HOLD_S)
        self._network.heal()

    @staticmethod
    def _links(victims, others, way):
        return {"both": both_ways(victims, others), "mute": between(victims, others), "deaf": between(others, victims)}[way]
