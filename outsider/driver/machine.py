"""A deployment's nodes as processes of this machine, with their disks and markers."""

import contextlib
import shutil
import signal
import subprocess
import time
from pathlib import Path

READY_WITHIN_S = 60
# What is added to the executable's name for another build of the same rules.
OTHER_BUILD = "-stripped"
# No fault here damages a file or a replica's memory, so no node has cause to say these words of the runbook's.
ALARMS = ["setting the disk aside", "mended the disk", "was outvoted"]


class Machine:
    def __init__(self, deployment):
        self.deployment = deployment
        self._processes = {}
        self._builds = [deployment.binary, deployment.binary + OTHER_BUILD]

    def start(self, *names):
        for name in names:
            with open(self.deployment.folder / f"{name}.log", "a") as log:
                argv = [self._builds[0], *self.deployment.nodes[name]["command"][1:]]
                self._processes[name] = subprocess.Popen(argv, stdout=log, stderr=log)

    def install_other_build(self):
        self._builds.reverse()

    def stop(self, *names):
        """Stops nodes cleanly."""
        self._signal(signal.SIGTERM, names)
        for name in names:
            try:
                status = self._processes[name].wait(READY_WITHIN_S)
            except subprocess.TimeoutExpired:
                raise RuntimeError(f"{name} still ran {READY_WITHIN_S} s after SIGTERM") from None
            del self._processes[name]
            if status:
                raise RuntimeError(f"{name} ended with {status} on SIGTERM")

    def kill(self, *names):
        self._signal(signal.SIGKILL, names)
        for name in names:
            self._processes.pop(name).wait()

    def pause(self, *names):
        self._signal(signal.SIGSTOP, names)

    def resume(self, *names):
        self._signal(signal.SIGCONT, names)

    def wipe(self, *names):
        for name in names:
            shutil.rmtree(self._disk(name))
            self._disk(name).mkdir()

    def back_up(self, *names):
        """Copies each running node's disk as it is at one instant."""
        for name in names:
            shutil.rmtree(self._backup(name), ignore_errors=True)
            self.pause(name)
            time.sleep(0.02)  # A signal is delivered after kill(2) returns.
            shutil.copytree(self._disk(name), self._backup(name))
            self.resume(name)

    def roll_back(self, *names):
        for name in names:
            shutil.rmtree(self._disk(name))
            shutil.copytree(self._backup(name), self._disk(name))

    @contextlib.contextmanager
    def disks_kept_safe(self, *names):
        """Copies stopped nodes' disks, and afterwards puts them back."""
        safe = self.deployment.folder / "safe"
        for name in names:
            shutil.copytree(self._disk(name), safe / name)
        yield
        for name in names:
            shutil.rmtree(self._disk(name))
            (safe / name).rename(self._disk(name))

    def remove_markers(self, *names):
        """Does to stopped nodes what a reboot would."""
        config = self.deployment.config
        for name in names:
            Path(config["marker_dir"], f"{config['id']}-{name}").unlink(missing_ok=True)

    def await_ready(self):
        """Waits until every replica would take an order. No node may have ended by itself."""
        until = time.monotonic() + READY_WITHIN_S
        while late := [r["name"] for r in self.deployment.replicas if self.deployment.ask(r, "/readyz") is None]:
            if time.monotonic() > until:
                raise RuntimeError(f"{late} not ready {READY_WITHIN_S} s after healing")
            time.sleep(0.1)
        if ended := [name for name, process in self._processes.items() if process.poll() is not None]:
            raise RuntimeError(f"{ended} ended unasked")

    def check_logs(self):
        for name in self.deployment.nodes:
            for line in (self.deployment.folder / f"{name}.log").read_text().splitlines():
                if any(alarm in line for alarm in ALARMS):
                    raise RuntimeError(f"{name} said: {line}")

    def shut_down(self):
        self.kill(*self._processes)
        self.remove_markers(*self.deployment.nodes)

    def _signal(self, number, names):
        for name in names:
            self._processes[name].send_signal(number)

    def _disk(self, name):
        return Path(self.deployment.nodes[name]["data"])

    def _backup(self, name):
        return self.deployment.folder / "backups" / name
