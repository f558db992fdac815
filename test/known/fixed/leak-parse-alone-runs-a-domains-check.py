"""The Parse of an array's literal runs its domain's check. What that leaves belongs to the client, although nothing is bound."""

from rig import SYNC, Parse, main, same


def play(endpoint):
    a, b = endpoint.wire(), endpoint.wire()
    for n in range(12):  # the last leaves a setting
        assert a.send(Parse(f"SELECT '{{{n}}}'::checked[]"), SYNC).read().ok
    return [client.must("SHOW work_mem") for client in (b, a)]


def case(site):
    server = site.postgres()
    server.sql("CREATE DOMAIN checked AS int CHECK (CASE WHEN VALUE = 11 THEN set_config('work_mem', '77MB', false) > '' END)")
    same(play(server), play(site.proxy(server)))


main(case)
