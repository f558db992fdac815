"""An upgrade adds a section. While an older process lives, KILL in that section's console succeeds for any number, and ends nobody.

So an operator who gives a backend_pid by mistake believes that the client is gone.

Who meets it: plain use, after an upgrade that adds a section.
Control: the section is there from the start.
"""

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres()
    section = f'[upstreams.billing]\nupstream = "{site.postgres().url()}"\ndatabases = ["invoices=postgres"]\n'
    node = site.proxy(server, "--config", site.write("node.toml", section if CONTROL else ""))
    older = node.wire()
    site.write("node.toml", section)
    node.console("UPGRADE")
    reply = node.wire(database="pgcarpool.billing").query("KILL 12345")
    older.close()
    expect(reply.code == "42704", f"KILL of a client that does not exist got {reply}")


main(case)
