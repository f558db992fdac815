"""Within a minute of `CREATE CAST` on another connection, a built-in setting that its function makes is gone from the client's next transaction.

Control: the cast is there before the node starts.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE TYPE size AS ENUM ('large')",
        "CREATE FUNCTION enlarge(size) RETURNS int LANGUAGE sql AS $$SELECT length(set_config('work_mem', '77MB', false))$$",
    )
    cast = "CREATE CAST (size AS int) WITH FUNCTION enlarge(size)"
    if CONTROL:
        server.sql(cast)
    direct, proxied = server.wire(), site.proxy(server).wire()
    for _ in range(3):
        proxied.must("SELECT 'large'::size, 1::int")
    if not CONTROL:
        server.sql(cast)

    def play(client):
        client.must("SELECT 'large'::size::int")
        return client.query("SHOW work_mem").gist

    same(play(direct), play(proxied))


main(case)
