"""The shared backend lags, as under a stream of others' notifications. A listener's statement_timeout must not count that."""

import contextlib
import time

from rig import Relay, main, same


class Lagging(Relay):
    shared, lag = None, 0

    def _copy(self, source, sink, _):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if b"pgcarpool listen" in data and not self.shared:
                    self.shared = sink
                elif source is self.shared:
                    time.sleep(self.lag)
                sink.sendall(data)
        self._break(source, sink)


def case(site):
    server = site.postgres()
    relay, answers = Lagging(site, server.port), []
    for front in (server, site.proxy(relay)):
        client, relay.lag = front.wire(), 0
        client.must("LISTEN news")
        client.must("SET statement_timeout = '2s'")
        relay.lag = 2.2
        answers.append(client.query("SET work_mem = '5MB'", timeout=60).gist)
    same(*answers)


main(case)
