"""The product's own driver on cores of its own, and a view of it and of the nodes by the second."""
from limits_kit import *

CORES = sorted(os.sched_getaffinity(0))[:8]
PROGRESS = re.compile(r"(\d+)s\s+sent\s+(\d+)\s+acknowledged\s+(\d+)\s+in flight\s+(\d+)\s+failed (\d+)")


def on_cores(cores):
    """What is started from now on runs there."""
    os.sched_setaffinity(0, cores)


class Driver:
    """One `unidose load`. Its progress is (time, sent, acknowledged, in flight, failed)."""

    def __init__(self, deployment, name, cores, *flags):
        self.history, self.progress, self.text = SCRATCH / f"{name}.jsonl", [], ""
        command = ["taskset", "-c", ",".join(map(str, cores)), deployment.unidose, "load", deployment.home, "--history", self.history, *flags]
        self.process = deployment.running[name] = subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True,
                                                                   env=dict(os.environ, GOMAXPROCS=str(max(2, len(cores)))))
        self.reader = threading.Thread(target=self.read, daemon=True)
        self.reader.start()

    def read(self):
        for line in self.process.stdout:
            if found := PROGRESS.search(line):
                self.progress.append((time.time(), *map(int, found.groups()[1:])))
            else:
                self.text += line

    def begun(self):
        while not self.progress:
            if not self.reader.is_alive():
                no_verdict("load: " + self.text[-500:])
            time.sleep(0.1)
        return self

    def now(self):
        return self.progress[-1][1:] if self.progress else (0, 0, 0, 0)

    def going(self):
        return self.process.poll() is None


def use(process):
    """Seconds of processor, and MiB."""
    try:
        return cpu_seconds(process), resident_mib(process)
    except (OSError, TypeError):
        return 0, 0


def metrics(deployment, name):
    node = deployment.nodes[name]
    link = http.client.HTTPSConnection(node["url"][8:], context=deployment.trust, timeout=3)
    try:
        link.request("GET", "/metrics", headers={"Authorization": "Bearer " + deployment.token})
        return {line.rsplit(" ", 1)[0]: float(line.rsplit(" ", 1)[1]) for line in link.getresponse().read().decode().splitlines() if line and line[0] != "#"}
    except (OSError, ValueError, http.client.HTTPException):
        return {}
    finally:
        link.close()


def watch(deployment, drivers, names, gap=5, more=lambda: ""):
    """Prints rates, and each named process's share of a core and its memory, until the script ends."""
    def run():
        began, before, then = time.time(), {}, time.time()
        while True:
            time.sleep(gap)
            span, then, words = time.time() - then, time.time(), []
            for name, driver in list(drivers.items()):
                now, last = driver.now(), before.get(("driver", name), (0, 0, 0, 0))
                before["driver", name] = now
                words.append(f"{name}: +{(now[0] - last[0]) / span:.0f}/s ack {(now[1] - last[1]) / span:.0f}/s open {now[2]} failed {now[3]} |")
            for name in [*names, *drivers]:
                if process := deployment.running.get(name):
                    cpu, mib = use(process)
                    words.append(f"{name.replace('shim-', 's-').replace('standin-', 'o-')} {max(0, cpu - before.get(process.pid, 0)) / span:.2f}/{mib}")
                    before[process.pid] = cpu
            print(f"{then - began:4.0f}s", *words, more(), flush=True)

    threading.Thread(target=run, daemon=True).start()


def profiled(deployment, folder, *names):
    for name in names:
        deployment.nodes[name]["command"] += ["--cpuprofile", f"{folder}-{name}.prof"]


def trace(deployment, name, parts, *flags):
    """One trace of several plays, each (start, seconds, rate). Their ids begin with p0, p1 and so on."""
    lines, path = [], SCRATCH / f"{name}.trace"
    for number, (start, seconds, rate) in enumerate(parts):
        must(deployment.cli("load", "--rate", rate, "--duration", f"{seconds}s", "--id-prefix", f"p{number}", "--write-trace", path, *flags))
        for line in path.open():
            if start:
                line = re.sub(r'"(at_ms|ordered_ms)":([\d.e+]+)', lambda found: f'"{found[1]}":{float(found[2]) + start * 1000:.3f}', line)  # noqa: B023
            lines.append((float(re.search(r'"at_ms":([\d.e+]+)', line)[1]), line))
    lines.sort(key=lambda item: item[0])
    path.write_text("".join(line for _, line in lines))
    return path


def count_answers(driver):
    """Returns a function that says how many 200s the driver's history has by now."""
    seen = {"count": 0, "at": 0}

    def count():
        if driver.history.exists():
            with driver.history.open("rb") as history:
                history.seek(seen["at"])
                text = history.read()
            text = text[:text.rfind(b"\n") + 1]
            seen["count"], seen["at"] = seen["count"] + text.count(b'"http":200'), seen["at"] + len(text)
        return seen["count"]

    return count
