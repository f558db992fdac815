"""A LATIN1 client gives search_path=café at login, and its rows go to a table in another schema.

Control: the client's encoding is UTF8.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    server.sql("CREATE SCHEMA café", "CREATE TABLE café.note (n int)", "CREATE TABLE public.note (n int)")
    node = site.proxy(server)

    def play(endpoint):
        server.sql("TRUNCATE café.note, public.note")
        endpoint.sql("INSERT INTO note VALUES (1)", client_encoding="UTF8" if CONTROL else "LATIN1", options="-c search_path=café,public")
        return server.sql("SELECT 'café' FROM café.note UNION ALL SELECT 'public' FROM public.note")

    direct = play(server)
    if direct != [("café",)]:
        raise RuntimeError(f"the option did not take effect: {direct}")
    same(direct, play(node), "the row's schema")


main(case)
