"""A temporary table with a computed name hides the type of a function's variable. A backend that has compiled that for another client keeps the old type.

Control: the name is spelt out.
"""

from rig import CONTROL, main, same


def play(endpoint):
    call, answers = "SELECT pass(12345678901234567.89)", set()
    make = "CREATE TEMP TABLE work (v numeric)" if CONTROL else "DO $$BEGIN EXECUTE format('CREATE TEMP TABLE %I (v numeric)', reverse('krow')); END$$"
    for _ in range(3):
        endpoint.sql(call, call, ";")
        answers |= set(endpoint.sql(make, call))
    return answers


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE TABLE work (v float8)", "CREATE FUNCTION pass(n numeric) RETURNS text LANGUAGE plpgsql AS 'DECLARE x work.v%TYPE := n; BEGIN RETURN x; END'"
    )
    same(play(server), play(site.proxy(server)))


main(case)
