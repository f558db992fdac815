"""Clients call a function that uses a scratch table (ON COMMIT DROP) and declares a variable of a permanent table's row type.
Each change of client now costs a new backend, although no temporary table ever has that name.

Who meets it: plain use. A regression: f9b920d opens a few.
Control: the variable is a record.
"""

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres(log_connections="on")
    server.sql(
        "CREATE ROLE app LOGIN; CREATE TABLE orders (id int)",
        f"""CREATE FUNCTION report() RETURNS void LANGUAGE plpgsql
        AS 'DECLARE o {"record" if CONTROL else "orders%ROWTYPE"}; BEGIN CREATE TEMP TABLE scratch (i int) ON COMMIT DROP; END'""",
    )
    node = site.proxy(server)
    clients, before = [node.wire(user="app") for _ in range(3)], server.log().count("connection authorized")
    for client in clients * 20:
        client.must("SELECT report()")
    opened = server.log().count("connection authorized") - before
    expect(opened < 20, f"60 calls cost {opened} backends")
    return f"{opened} backends"


main(case)
