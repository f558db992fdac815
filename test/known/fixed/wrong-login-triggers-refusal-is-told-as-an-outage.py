"""A login trigger that refuses a client with a code of class 08 or 57 is not heard: the client is told 57P03, that the proxy cannot reach a usable database.

08004 is the standard's code for a server that rejects a connection. Directly the client gets that, with the trigger's message. Through a node it gets the
error of an outage, on which libpq tries its next host and drivers try again, while /readyz is 200 and other roles log in.

Who meets it: plain use, on PostgreSQL 17 or later, with a trigger that raises such a code. Mild: the client is kept out either way.
Control: the trigger raises 28000.
"""

from rig import CONTROL, Refused, Skip, main, same

TRIGGER = """CREATE FUNCTION gate() RETURNS event_trigger LANGUAGE plpgsql AS $$BEGIN
IF session_user = 'intern' THEN RAISE 'outside working hours' USING ERRCODE = '{}'; END IF; END$$"""


def case(site):
    if site.version < 17:
        raise Skip("login triggers came with PostgreSQL 17")
    server = site.postgres()
    server.sql("CREATE ROLE intern LOGIN", TRIGGER.format("28000" if CONTROL else "08004"), "CREATE EVENT TRIGGER gate ON login EXECUTE FUNCTION gate()")
    node = site.proxy(server)

    def refusal(endpoint):
        try:
            endpoint.wire("intern")
        except Refused as refused:
            return [(error["C"], error["M"]) for error in refused.args[0].errors]

    same(refusal(server), refusal(node), "the refusal")


main(case)
