"""A transaction opens and releases empty blocks without a pause, as psycopg spells them. It never reaches the server, so its timeouts do not start.

Control: each block has a query.
"""

from rig import CONTROL, expect, main, until


def case(site):
    server = site.postgres()
    client, watcher = site.proxy(server).wire(user="postgres", application_name="nested"), server.wire()
    client.must("BEGIN")

    def has_begun():
        for sql in 'SAVEPOINT "_pg3_1"', *["SELECT 2"] * CONTROL, 'ROLLBACK TO "_pg3_1"', 'RELEASE "_pg3_1"':
            client.must(sql)
        return watcher.must("SELECT FROM pg_stat_activity WHERE application_name = 'nested' AND xact_start IS NOT NULL")

    expect(until(has_begun, step=0), "the server has no such transaction")
    client.must("COMMIT")


main(case)
