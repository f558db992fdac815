"""UPGRADE ends every connected client with 57P01 if a server setting or the database in the upstream URL has changed. RELOAD refuses such a change, and points to UPGRADE.

Control: the URL stays as it is.
Found by a model testing the operator's tools.
"""

from rig import CONTROL, PGCARPOOL, Node, expect, main, same


def case(site):
    server = site.postgres()
    server.sql("CREATE DATABASE other")
    first, second = server.url() + "&work_mem=5MB", server.url(database="other") + "&work_mem=6MB"
    config = site.write("node.toml", f'upstream = "{first}"')
    node = Node(site, "", ())
    node.command = [PGCARPOOL, "serve", "--config", config, *node.command[-4:]]
    client = node.start().wire()
    client.must("SELECT now()")

    if not CONTROL:
        site.write("node.toml", f'upstream = "{second}"')
    for command in "UPGRADE", "RELOAD", "RELOAD":  # a reload waits until the older process has taken the settings
        node.console(command)
    server.await_check()
    answer = client.query("SHOW work_mem")
    expect(answer.ok and answer.rows == [("5MB",)], f"an idle client from before the upgrade gets {answer}")
    same("5MB" if CONTROL else "6MB", node.value("SHOW work_mem"), "a new client's setting")


main(case)
