"""A shared PL/pgSQL function declares a variable with COLLATE, and each tenant has a collation of that name. All get the first caller's.

Who meets it: contrived.
Control: the function has the COLLATE in its expression, not in its declaration.
"""

from rig import CONTROL, main, same

BODY = "DECLARE t text := s; BEGIN RETURN upper(t COLLATE native); END" if CONTROL else "DECLARE t text COLLATE native := s; BEGIN RETURN upper(t); END"


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE SCHEMA us; CREATE COLLATION us.native (locale = 'C')",
        "CREATE SCHEMA fr; CREATE COLLATION fr.native (locale = 'C.UTF-8')",
        f"SET search_path = us; CREATE FUNCTION public.shout(s text) RETURNS text LANGUAGE plpgsql AS '{BODY}'",
    )

    def answers(endpoint):
        clients = {tenant: endpoint.wire() for tenant in ("us", "fr")}
        call = "BEGIN; SET LOCAL search_path = {}, public; SELECT shout('é'); COMMIT"
        return [clients[tenant].must(call.format(tenant))[0][0] for tenant in [*clients] * 3]

    same(answers(server), answers(site.proxy(server)))


main(case)
