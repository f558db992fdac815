"""An administrator who is taken out of admin-users by an UPGRADE keeps an open console, and can PAUSE the whole node, the new process included.

The operator edits the file and runs UPGRADE, which "reads the settings again". New console logins of that role get 42501.
After a RELOAD in its place the open console is ended at its next command. After the UPGRADE it goes on, and it keeps the older process alive to do so.

Who meets it: an ordinary operation, with a console that was left open.
Control: RELOAD in place of UPGRADE.
"""

from rig import CONTROL, Refused, expect, main, until


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE ops LOGIN")
    node = site.proxy(server, "--config", site.write("node.toml", 'admin-users = ["postgres", "ops"]\n'))
    console = node.wire("ops", "pgcarpool")
    console.must("SHOW VERSION")
    site.write("node.toml", 'admin-users = ["postgres"]\n')
    node.console("RELOAD" if CONTROL else "UPGRADE")

    def refused():
        try:
            node.wire("ops", "pgcarpool").close()
        except Refused as refusal:
            return refusal.args[0].code == "42501"

    if not until(refused):
        raise RuntimeError("the new list is not in force")
    reply = console.query("PAUSE")
    expect(not reply.ok, f"the removed administrator ran PAUSE, and /readyz says {node.get('/readyz')}")


main(case)
