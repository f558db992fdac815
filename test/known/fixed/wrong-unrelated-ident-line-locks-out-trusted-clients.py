"""pg_hba.conf trusts the node, and has an ident line for another database, user and network. On 15 the node asks all local clients, and the console,
for a password that their roles do not have. On 18 that happens to replication connections, such as pg_basebackup's.

Who meets it: plain use, with any ident line in the file.
Control: that line says reject.
"""

import psycopg

from rig import CONTROL, expect, main


def case(site):
    node = site.proxy(site.postgres(hba=f"host all,replication all 127.0.0.1/32 trust\nhost other bob 192.0.2.0/24 {'reject' if CONTROL else 'ident'}\n"))
    refused = []
    for database, replication in ("postgres", "false"), ("pgcarpool", "false"), ("postgres", "true"):
        try:
            psycopg.connect(node.url(database=database), replication=replication, passfile=f"{site.dir}/none").close()
        except psycopg.OperationalError as error:
            refused.append(f"{database}, replication={replication}: {error}")
    expect(not refused, f"refused: {refused}")


main(case)
