"""What an operator does to a healthy cell: restarts, upgrades, settings, tokens and keys."""

import re
import shutil
import socket
import ssl
import time

from driver.record import now_us


class Operations:
    def rolling_restart(self):
        """The runbook's: each replica and then each shim is stopped cleanly and started. It excuses nothing."""
        for name in self._replicas() + self._random.sample(self._shims, len(self._shims)):
            self._machine.stop(name)
            self._machine.start(name)
            self._machine.await_ready()
            time.sleep(self._random.uniform(0.2, 0.8))
        self._expect_no_doubt()

    def upgrade(self):
        self._machine.install_other_build()
        self.rolling_restart()

    def torn_upgrade(self, spoilt="0"):
        """The power is cut when one replica runs the new build. Every machine comes back, and starts what is installed.

        So many of the others have a damaged copy of the old build.
        """
        replicas = self._replicas()
        self._machine.install_other_build()
        self._machine.stop(replicas[0])
        self._machine.start(replicas[0])
        self._machine.await_ready()
        for name in replicas[1:][:int(spoilt)]:
            self._spoil_kept_builds(name)
        self.blackout()

    def resettle(self, rounds):
        """Changes settings, to and fro. The deadline never falls below the first one."""
        config = self._deployment.folder / "unidose.toml"
        first = text = config.read_text()
        for round_ in range(int(rounds), -1, -1):
            for name, values in [("defer", ["[]", '["billing"]', '["billing", "register"]']), ("max_in_flight", [64, 512, 32768]),
                                 ("max_deferred", [50, 5000000]), ("call", ['"1s"', '"3s"', '"6s"']), ("deadline", ['"10s"', '"20s"'])]:
                text = re.sub(rf"(?m)^{name} = .*$", f"{name} = {self._random.choice(values)}", text)
            config.write_text(text if round_ else first)
            why = f"trial {now_us()}"
            said = self._try("settings", "--apply", "--why", why)
            if "REFUSED" not in said and round_ == int(rounds) and why not in self._deployment.command("acts", "--json"):
                self._found("acts", f"a change of settings is not in `acts`: {said}")
            time.sleep(self._random.uniform(0.5, 2.5))

    def edit_file(self):
        """The replicas restart on a file in which doses count for a second. No command is given, so nothing may change."""
        config = self._deployment.folder / "unidose.toml"
        first = config.read_text()
        config.write_text(re.sub(r"(?m)^window = .*$", 'window = "1s"', first))
        self.crash(5)
        self._machine.await_ready()
        time.sleep(5)
        config.write_text(first)

    def confirm_time(self, typed_s_ago):
        """An operator tells a healthy cell the time, which took a while to type. It excuses nothing."""
        typed = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - float(typed_s_ago)))
        self._try("confirm-time", "--time", typed, "--why", "another cell was off", "--patience", "5s")
        time.sleep(1)

    def revoke_cut(self, way):
        """A token is revoked in use, while the leader and one more are cut off. Clients still reach them."""
        sender, replicas = f"guest-{now_us()}", self._replicas()
        self._deployment.issue_token(sender)
        self._linger()
        self._network.cut(self._links(replicas[:2], replicas[2:], way))
        start_us = now_us()
        self._deployment.revoke_token(sender)
        self._line["revoked"] = {"sender": sender, "start_us": start_us, "end_us": now_us()}
        time.sleep(3)
        self._network.heal()

    def expire(self):
        """A token expires while it is in use. The cell's time may be a little off the clients'."""
        sender, start_us = f"guest-{now_us()}", now_us()
        token = self._issue(sender, "*", "ordering,reading", "--expires", "5s")
        self._deployment.tokens = self._deployment.tokens | {sender: token}
        self._line["revoked"] = {"sender": sender, "start_us": start_us + 3 * 10**6, "end_us": now_us() + 7 * 10**6}
        time.sleep(8)

    def rekey(self):
        """Every node gets a new key, and the old ones are revoked. It excuses nothing."""
        old, new = self._deployment.folder / "old.pem", self._deployment.folder / "keys/nodes/shim-cabinet.pem"
        shutil.copy(new, old)
        with self._outage(self._replicas()[:1]):
            self._deployment.command("keys", "--revoke", "--why", "a drill")
            time.sleep(3)
        for replica in self._deployment.config["cell"][0]["replica"]:
            if not _is_let_in(replica["peer"], new):
                raise OSError(f"{replica['name']} turns a current key away too, so this test of keys shows nothing")
            for kind, key in ("revoked key", old), ("stranger with no key", None):
                if _is_let_in(replica["peer"], key):
                    self._found("keys", f"{replica['name']} keeps the connection of a {kind}")


def _is_let_in(address, key):
    """Says whether an internal port keeps a connection open that shows this key, and then waits."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.set_alpn_protocols([f"unidose/{version}" for version in range(1, 200)])
    if key:
        context.load_cert_chain(key)
    host, port = address.split(":")
    try:
        with context.wrap_socket(socket.create_connection((host, int(port)), 5)) as link:
            link.settimeout(0.7)
            return bool(link.recv(1))
    except TimeoutError:
        return True
    except OSError:
        return False
