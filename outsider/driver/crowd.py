"""Clients that keep to one replica each, and so are at its door the moment that it is back."""

import multiprocessing
import secrets

from .record import Journal


class Crowd:
    """Runs client(deployment, replica, folder, history, stopping) for each replica, in a process of its own.

    It forks, so start it before any thread, and before any pipe whose closing must be noticed.
    """

    def __init__(self, clients, deployment, folder):
        context = multiprocessing.get_context("fork")
        self._stopping = context.Event()
        self._processes = [context.Process(target=self._run, args=(client, deployment, replica, folder), daemon=True)
                           for client in clients for replica in deployment.replicas]

    def start(self):
        for process in self._processes:
            process.start()

    def finish(self):
        self._stopping.set()
        for process in self._processes:
            process.join()
        if any(process.exitcode for process in self._processes):
            raise RuntimeError("a client failed")

    def _run(self, client, deployment, replica, folder):
        history = Journal(folder / f"history-{client.__name__}-{secrets.token_hex(3)}.jsonl")
        client(deployment, replica, folder, history, self._stopping)
