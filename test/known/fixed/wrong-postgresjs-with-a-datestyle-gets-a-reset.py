"""postgres.js with `connection: {datestyle: ..}` is not known by its login, so a killed node resets it. With `DateStyle` it gets the close.

These are that driver's login parameters. After a reset, postgres.js 3 can confirm a statement that it never sent. Its other allowances go too, as for the query that ends its login.

Who meets it: an ordinary fault, for an application that spells the setting in lower case, as PostgreSQL's manual often does.
Control: it is spelled DateStyle.
"""

from rig import CONTROL, Query, expect, main, until


def case(site):
    server = site.postgres()
    node = site.proxy(server)
    client = node.wire(client_encoding="UTF8", application_name="postgres.js", **{"DateStyle" if CONTROL else "datestyle": "ISO"})
    client.send(Query("SELECT pg_sleep(30)"))
    if not until(lambda: server.sql("SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'")):
        raise RuntimeError("the statement does not run")
    node.process.kill()
    expect((end := client.read().end) == "closed", f"the killed node's connection was {end}")


main(case)
