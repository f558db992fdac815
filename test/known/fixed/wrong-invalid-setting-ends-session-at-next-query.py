"""A client goes on after the text search configuration that it has made its default is dropped."""

import time

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()

    def play(endpoint, name):
        server.sql(f"CREATE TEXT SEARCH CONFIGURATION {name} (COPY = english)")
        client, *others = (endpoint.wire() for _ in range(5))
        client.must(f"SET default_text_search_config = 'public.{name}'")
        time.sleep(0.5)
        for other in others:  # they take every idle backend, the client's last one too
            other.must("BEGIN; SELECT count(*) FROM pg_class")
        if not CONTROL:
            server.sql(f"DROP TEXT SEARCH CONFIGURATION {name}")
        return [client.query("SELECT count(*) > 0 FROM pg_class").gist for _ in range(2)]

    same(play(server, "first"), play(site.proxy(server), "second"))


main(case)
