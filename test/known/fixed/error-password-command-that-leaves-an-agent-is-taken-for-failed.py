"""backend-password-command prints the right password and exits with 0, but has started a helper that lives on. The node throws the password away, and refuses the
role's clients with 58000. Its log says only "exec: WaitDelay expired before I/O complete".

Control: the helper's standard error is redirected too.
Found by a model trying public bug reports.
"""

import psycopg

from rig import CONTROL, Bug, main


def case(site):
    server = site.postgres(hba="host all postgres all trust\nhost all all all scram-sha-256\n")
    server.sql("CREATE ROLE app LOGIN PASSWORD 'secret'")
    command = f"sleep 3 >/dev/null {'2>&1 ' if CONTROL else ''}& echo secret"
    node = site.proxy(server, "--backend-password-roles", "app", "--backend-password-command", command)
    try:
        psycopg.connect(node.url("app", password="secret"), connect_timeout=20).close()
    except psycopg.OperationalError as error:
        raise Bug(f"{error} The log: {[line.split('error=')[-1] for line in node.log().splitlines() if 'cannot get' in line][:1]}") from None


main(case)
