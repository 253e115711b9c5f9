"""What the scripts about spares share."""
from running import *


def status(deployment, machine):
    return deployment.http("GET", "/v1/status", at=machine, wait=0)[1]


def until(condition, seconds):
    give_up = time.time() + seconds
    while not (met := condition()) and time.time() < give_up:
        time.sleep(0.2)
    return met


def serves_as(deployment, machine, name):
    seen = status(deployment, machine)
    return seen.get("name") == name and seen.get("serving", False)


def restart_exited(deployment, *names):
    """What the systemd unit does, with Restart=always."""
    for name in names:
        if name not in deployment.running or deployment.running[name].poll() is not None:
            deployment.start(name)


def has_disk(deployment, machine):
    return any(deployment.data(machine).rglob("*.log"))


def hand_over_while_a5_is_off():
    """Returns a deployment with a spare in z1 and one in z2. a5 is off, and neither may take its name. They have taken a1 and a3, whose disks are gone."""
    d = Deployment("--spares", 2)
    d.edit('replace_after = "5m"', 'replace_after = "3s"')
    d.edit('zone = "spare1"', 'zone = "z1"')
    d.edit('zone = "spare2"', 'zone = "z2"')
    d.up()
    d.kill("a5")
    for name, spare in ("a1", "a-spare1"), ("a3", "a-spare2"):
        d.lose_disks(name)
        if not until(lambda: serves_as(d, spare, name), 30):  # noqa: B023
            no_verdict(f"no spare took {name}")
    time.sleep(1)
    return d
