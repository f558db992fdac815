"""Two clients have the same `search_path` beyond ASCII, in different encodings. One is told its path again, in the other's encoding.

Control: both use UTF8.
"""

from rig import CONTROL, Query, Skip, main, same

PATH = "SELECT set_config('search_path', U&'\\65E5\\672C', false)"


def play(endpoint):
    clients, reports = [endpoint.wire(), endpoint.wire()], []
    clients[1].must(f"SET client_encoding = {'UTF8' if CONTROL else 'EUC_JP'}")
    for client in clients:
        client.must(PATH)
    for client in clients * 5:
        reports.append(client.send(Query("SELECT 2")).read().kinds)
        client.must(";")  # answered once the backend is free again
    return reports


def case(site):
    if site.version < 18:
        raise Skip("the path is reported since 18")
    server = site.postgres()
    same(play(server), play(site.proxy(server, "--max-role-backends", 1)), "the replies' types")


main(case)
