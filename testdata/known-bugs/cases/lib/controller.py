"""A cabinet's controller that speaks `lines`. handle(asked, send, connection) is called for each line, and connections are counted from 1."""
import itertools
import socketserver

from cell import *


def controller(port, handle):
    numbers = itertools.count(1)

    class Handler(socketserver.StreamRequestHandler):
        disable_nagle_algorithm = True

        def handle(self):
            self.number = next(numbers)
            server.connections.append(self)
            for line in self.rfile:
                handle(json.loads(line), self.send, self)

        def send(self, answer):
            try:
                self.wfile.write(json.dumps(answer).encode() + b"\n")
                return True
            except (OSError, ValueError):
                return False

    socketserver.ThreadingTCPServer.daemon_threads = socketserver.ThreadingTCPServer.allow_reuse_address = True
    server = socketserver.ThreadingTCPServer(("127.0.0.1", port), Handler)
    server.connections, server.handle_error = [], lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server
