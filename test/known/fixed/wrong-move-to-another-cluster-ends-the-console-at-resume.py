"""In the documented move to another cluster, RESUME ends the operator's console with 28P01 and does not run. The node stays paused.

The admin's role was made anew on the new cluster, with the same password, so its SCRAM salt differs. The console says that the password
"is no longer valid", though the database takes it. A script with a new psql for each command met it too, in 3 runs of 9, and in none of 6 on
f9b920d: right after RELOAD that login is admitted by the remembered verifier, and its first command is then refused.

Who meets it: plain use, in a move by logical replication; mild, since a new console works. With one console it shows on f9b920d too.
Control: the role's stored password is copied.
"""

import psycopg2

from rig import CONTROL, Bug, Node, main, until

HBA = "host all postgres 127.0.0.1/32 trust\nhost all all 127.0.0.1/32 scram-sha-256\n"


def case(site):
    old, new = site.postgres(hba=HBA), site.postgres(hba=HBA)
    old.sql("CREATE ROLE dba SUPERUSER LOGIN PASSWORD 'pw'")
    stored = old.value("SELECT rolpassword FROM pg_authid WHERE rolname = 'dba'")
    new.sql(f"CREATE ROLE dba SUPERUSER LOGIN PASSWORD '{stored if CONTROL else 'pw'}'")

    def configure(server):
        return site.write("node.toml", f'upstream = "{server.url("dba", password="pw")}"\n')

    node = Node(site, "", ["--config", configure(old)])
    del node.command[2:4]  # the upstream comes from the file
    connection = psycopg2.connect(node.start().url("dba", "pgcarpool", "pw"))
    connection.autocommit = True
    console = connection.cursor()
    console.execute("PAUSE")
    configure(new)
    console.execute("RELOAD")
    until(lambda: "answers again" in node.log())
    try:
        console.execute("RESUME")
    except psycopg2.Error as error:
        raise Bug(f"RESUME: {str(error).splitlines()[0]}; /readyz: {node.get('/readyz')[1]}") from None


main(case)
