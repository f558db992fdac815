"""backend-password-roles = "app, worker" is read as the roles "app" and " worker". Nothing says so. At the next rotation and restart, worker's clients are ended.

Control: the list has no space.
Found by a model trying public bug reports.
"""

import os

import psycopg

from rig import CONTROL, expect, main, until


def case(site):
    server = site.postgres(hba="host all postgres all trust\nhost all all all scram-sha-256\n")
    roles = ("app", "worker")
    os.mkdir(f"{site.dir}/secrets")

    def rotate(password):
        for role in roles:
            server.sql(f"ALTER ROLE {role} PASSWORD '{password}'")
            site.write(f"secrets/{role}", password + "\n")

    def works(client):
        try:
            return bool(client.execute("SELECT count(*) FROM t"))
        except psycopg.Error:
            return False

    server.sql("CREATE ROLE app LOGIN", "CREATE ROLE worker LOGIN", "CREATE TABLE t ()", "GRANT ALL ON t TO PUBLIC")
    rotate("old")
    config = site.write("pgcarpool.toml", f'backend-password-roles = "{("," if CONTROL else ", ").join(roles)}"\nbackend-password-dir = "{site.dir}/secrets"\n')
    node = site.proxy(server, "--config", config, wait=False)
    until(lambda: node.ready() or not node.alive(), 30)
    if not node.alive() and "backend-password-roles" in node.log():
        return "the node refuses the list"
    clients = {role: psycopg.connect(node.url(role, password="old"), autocommit=True) for role in roles}
    list(map(works, clients.values()))
    rotate("new")
    node.console("PAUSE")
    server.stop()
    server.start()
    node.console("RESUME")
    until(node.ready)
    ended = [role for role in roles if not works(clients[role])]
    expect(not ended, f"the node took the list, and ended the clients of {ended} at a rotation and a restart in a pause")


main(case)
