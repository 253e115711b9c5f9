#!/usr/bin/env python3
"""Cabinets that accept a connection and close it at once keep healthy cabinets out of reach.

The promise: under lanes, one instance's outage holds up, fails and gets refused only its own hospitals' orders (P78). An outage
shorter than half the deadline fails no order (P13).

The steps: 2,000 hospitals each have a cabinet. The first 1,800 go down behind a gateway, which accepts each connection and
closes it, as a TCP proxy does when it has no backend. The other 200 are restarted.
Three seconds after they accept connections again, 20 of their hospitals each place an order. All must be dispensed within 15 s.

With --control the 1,800 refuse connections.
"""
import multiprocessing
import os
import selectors

os.environ.setdefault("BASE_PORT", "10000")  # The cabinets' ports must stay below those that the kernel hands out.
from overload_kit import *

ALL, DOWN = 2000, 1800
on_cores(CORES)
d = Deployment("--cabinets", ALL, "--hospitals", ALL).up()
healthy = [f"h{n:03}" for n in range(ALL - 19, ALL + 1)]


def place(name, wait):
    """Returns each order's end, and how long it took."""
    ends = {}

    def one(hospital):
        began, body = time.time(), order(name)
        while time.time() - began < wait:
            status, answer = d.place(hospital, name, body, wait=5)
            ends[hospital] = answer.get("order", answer).get("state", str(status)), time.time() - began
            if ends[hospital][0] in FINAL:
                return
            time.sleep(0.2)

    threads = [threading.Thread(target=one, args=[hospital]) for hospital in healthy]
    [thread.start() for thread in threads]
    [thread.join() for thread in threads]
    return dict(collections.Counter(state for state, _ in ends.values())), round(max(took for _, took in ends.values()), 1)


def start_cabinets():
    """Returns once the last of them accepts connections, since so many take a while to start."""
    d.start("standin-cabinet", home=elsewhere)
    port, probe = PORT + 999 + ALL, None
    for _ in range(300):
        time.sleep(0.2)
        try:
            probe = probe or socket.create_connection(("127.0.0.1", port))
        except OSError:
            continue
        if subprocess.run(["ss", "-ltnH", "sport", "=", f":{port}"], capture_output=True, text=True).stdout.split()[1:2] == ["0"]:  # Nothing waits to be accepted.
            return probe.close()
    no_verdict("the cabinets don't start")


if place("before", 20)[0] != {"dispensed": len(healthy)}:
    no_verdict("the cabinets don't serve at the start")

# The stand-in comes back with a file in which the cabinets that stay down have other ports.
ports, elsewhere, text = range(PORT + 1000, PORT + 1000 + DOWN), SCRATCH / "elsewhere", d.config.read_text()
text = re.sub(r'address = "127.0.0.1:(\d+)"', lambda found: f'address = "127.0.0.2:{found[1]}"' if int(found[1]) in ports else found[0], text)
elsewhere.mkdir()
(elsewhere / "unidose.toml").write_text(text.replace('data = "data/', f'data = "{d.home}/data/'))
d.kill("standin-cabinet")
accepted = multiprocessing.RawValue("q")


def hang_up():
    gateway = selectors.DefaultSelector()
    for port in ports:
        gateway.register(socket.create_server(("127.0.0.1", port)), selectors.EVENT_READ)
    while True:
        for key, _ in gateway.select():
            os.close(key.fileobj._accept()[0])
            accepted.value += 1


if not CONTROL:
    multiprocessing.get_context("fork").Process(target=hang_up, daemon=True).start()
start_cabinets()
time.sleep(6)
d.kill("standin-cabinet")
start_cabinets()
time.sleep(3)
if d.ended():
    no_verdict(d.ended())
began, before, dials = time.time(), {name: cpu_seconds(d.running[name]) for name in ("a1", "a3", "shim-cabinet")}, accepted.value
states, longest = place("after", 45)
time.sleep(max(0, began + 5 - time.time()))
span = time.time() - began
cores = {name: round((cpu_seconds(d.running[name]) - used) / span, 2) for name, used in before.items()}
verdict(states == {"dispensed": len(healthy)} and longest < 15,
        f"orders at healthy cabinets: {states}, the longest in {longest} s; the gateway had {(accepted.value - dials) / span:.0f} connections a second; cores: {cores}")
