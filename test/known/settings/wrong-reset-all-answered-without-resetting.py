"""RESET ALL reports success and resets nothing, if the setting was made right behind an earlier RESET ALL in one pipeline.

Control: the Execute of set_config has no row limit.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same


def case(site):
    server = site.postgres()
    node = site.proxy(server)
    read = "SELECT current_setting('app.tenant')"

    def play(endpoint, reset):
        client = endpoint.wire()
        client.send(Parse("RESET ALL"), Bind(), Execute())
        client.send(Parse("SELECT set_config('app.tenant', $1, false)"), Bind("acme"), Execute(rows=0 if CONTROL else 1), SYNC)
        if not client.read().ok or client.must(read) != [("acme",)]:
            raise RuntimeError("the tenant was not set")
        client.must(reset)
        return client.must(read)

    for reset in ("RESET ALL", "DISCARD ALL"):
        same(play(server, reset), play(node, reset), f"the tenant after {reset}")


main(case)
