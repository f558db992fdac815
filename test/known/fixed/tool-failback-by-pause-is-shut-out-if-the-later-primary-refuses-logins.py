"""The documented failback by restart and USE cannot be made if the later primary is fenced by refusing logins: the console admits nobody.

/readyz and the log then blame pg_hba.conf, and do not name the host that waits for the operator.

Who meets it: a failback; mild, since stopping that server or taking it off the list works. 30c8bcd7 and f9b920d need no PAUSE there.
Control: the later primary is stopped.
"""

from rig import CONTROL, HOST, Refused, expect, main, until


def works(node, sql, **login):
    try:
        node.sql(sql, **login)
        return True
    except (Refused, OSError):
        return False


def case(site):
    first = site.postgres()
    second = first.backup(standby=True).start()
    node = site.proxy(f"postgres://postgres@{HOST}:{first.port},{HOST}:{second.port}/postgres?sslmode=disable", env={"XDG_STATE_HOME": f"{site.dir}/state"})
    first.stop()
    second.promote()
    assert until(lambda: works(node, "SELECT now()"), 60)
    node.process.terminate()
    node.process.wait()
    if CONTROL:
        second.stop()
    else:
        with open(f"{second.data}/pg_hba.conf", "w") as file:
            print("host all all all reject", file=file)
        second.program("pg_ctl", "reload", "-D", second.data)
    first.start()
    node.wait = False
    node.start()
    expect(
        until(lambda: works(node, f'USE "{HOST}:{first.port}"', database="pgcarpool"), 60, 0.2), f"the console admits nobody; /readyz: {node.get('/readyz')}"
    )


main(case)
