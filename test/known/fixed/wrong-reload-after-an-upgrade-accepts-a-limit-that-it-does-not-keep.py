"""After an UPGRADE, a RELOAD that lowers max-backends succeeds, and the node goes on holding more.

Six clients hold advisory locks in each of two processes. The operator lowers max-backends from 40 to 12, say to make room for
another node. RELOAD succeeds with no warning, and SHOW CONFIG says 12, but the node keeps its 12 pins and its own further
backends, for as long as those clients stay. With one process the same reload fails, and names the least value.

Control: RELOAD in place of UPGRADE.
"""

from rig import CONTROL, Refused, expect, main, until

LIMIT = 12


def case(site):
    server = site.postgres()
    node = site.proxy(server, "--config", site.write("node.toml", "max-backends = 40"))
    watcher, clients = server.wire(), []

    def held():
        return int(watcher.must("SELECT count(*) - 1 FROM pg_stat_activity WHERE backend_type = 'client backend'")[0][0])

    for number in range(12):
        if number == 6:
            node.console("RELOAD" if CONTROL else "UPGRADE")
        clients.append(node.wire())
        clients[-1].must(f"SELECT pg_advisory_lock({number})")
    site.write("node.toml", f"max-backends = {LIMIT}")
    try:
        node.console("RELOAD")
    except Refused as refusal:
        return f"the reload fails: {refusal}"
    expect(until(lambda: held() <= LIMIT, 5), f"the reload succeeded, but the node holds {held()} connections under a max-backends of {LIMIT}")


main(case)
