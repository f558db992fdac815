"""After one 08007, psycopg 3 code that reconnects when its connection has closed and sets autocommit before each insert fails for ever.

Control: the link does not break.
"""

import threading

import psycopg

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres()
    link = site.relay(server)
    node = site.proxy(link)
    server.sql("CREATE TABLE event (body text)")
    armed = threading.Event()

    def lose_reply(direction, data):
        if direction == "down" and b"first of all" in data and armed.is_set():
            armed.clear()
            return CONTROL
        return True

    def play(endpoint):
        """Returns what became of six inserts. The reply to the first is lost."""
        client, outcomes = None, []
        armed.set()
        for body in ["first of all", *"bcdef"]:
            try:
                if client is None or client.closed:
                    client = psycopg.connect(endpoint.url())
                client.autocommit = True
                client.execute("INSERT INTO event (body) VALUES (%s) RETURNING body", [body])
                outcomes.append("ok")
            except psycopg.Error as error:
                outcomes.append(type(error).__name__)
        if armed.is_set():
            raise RuntimeError("the first reply did not cross the link")
        return outcomes

    link.inspect = lose_reply
    if (direct := play(link))[1:] != ["ok"] * 5:
        raise RuntimeError(f"a direct client got {direct}")
    proxied = play(node)
    expect(proxied[2:] == ["ok"] * 4, f"a direct client got {direct}, and one of the proxy {proxied}")  # the second may fail


main(case)
