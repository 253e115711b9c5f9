"""A balancer that sends the ward and the canaries to the leaders, since a follower with clients is never kept in reserve."""

import itertools
import threading

from driver.deployment import Deployment

TURN_S, TURNS = 0.25, 16


class Balancer(threading.Thread):
    """For one turn in every TURNS it sends them to the followers instead, so that a reserve is asked while it is still behind."""

    def __init__(self, deployment: Deployment, stopping: threading.Event) -> None:
        super().__init__(daemon=True)
        self._deployment, self._stopping = deployment, stopping

    def run(self) -> None:
        deployment = self._deployment
        for turn in itertools.count(1):
            chosen = slice(1) if turn % TURNS else slice(1, None)
            deployment.entrances = [deployment.nodes[name] for cell in deployment.cells for name in deployment.leader_first(cell)[chosen]]
            if self._stopping.wait(TURN_S):
                break
        deployment.entrances = deployment.replicas
