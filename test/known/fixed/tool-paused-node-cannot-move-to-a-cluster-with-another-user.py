"""In a PAUSE, a move whose URL has another user or database goes in a circle: RELOAD says to use UPGRADE, and UPGRADE says to PAUSE.

Only a restart is left, which forgets the pause and refuses the held statements.

Who meets it: plain use, as in a move to a managed service, whose roles have other names.
Control: the URL's user stays.
"""

from rig import CONTROL, Node, expect, main


def case(site):
    old, new = site.postgres(), site.postgres()
    new.sql("CREATE ROLE carpool LOGIN SUPERUSER")
    node = Node(site, "", ["--config", site.write("node.toml", f'upstream = "{old.url()}"\n')])
    del node.command[2:4]  # the upstream comes from the file
    console = node.start().wire(database="pgcarpool")
    console.must("PAUSE")
    site.write("node.toml", f'upstream = "{new.url("postgres" if CONTROL else "carpool")}"\n')
    if not (reload := console.query("RELOAD")).ok and "UPGRADE" in reload.errors[0]["M"]:
        upgrade = console.query("UPGRADE")
        expect(upgrade.ok, f"the paused node answers RELOAD with {reload}, and UPGRADE with {upgrade}")


main(case)
