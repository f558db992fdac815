"""Late in a transaction, one call makes a temporary table `work` with a computed name, and then calls a function with a variable of work.v%TYPE.
Directly that is the temporary table's numeric. Through a node it is the float8 that another client's call found, and a rounded number is stored.

Control: the table is made by a statement of its own, and the call then gets 0A000 or the right type.
Found by a model trying suspected losses.
"""

from rig import CONTROL, expect, main

NUMBER = "12345678901234567.89"
SCHEMA = """CREATE TABLE work (v float8); CREATE TABLE ledger (v numeric);
CREATE FUNCTION pass(n numeric) RETURNS text LANGUAGE plpgsql AS 'DECLARE x work.v%TYPE := n; BEGIN RETURN x; END';
CREATE FUNCTION stage(name text) RETURNS void LANGUAGE plpgsql AS $$BEGIN EXECUTE format('CREATE TEMP TABLE %I (v numeric) ON COMMIT DROP', name); END$$;
CREATE FUNCTION job(name text, n numeric) RETURNS void LANGUAGE plpgsql AS $$BEGIN PERFORM stage(name); INSERT INTO ledger VALUES (pass(n)::numeric); END$$"""
STEPS = ["SELECT stage('work')", f"INSERT INTO ledger VALUES (pass({NUMBER})::numeric)"] if CONTROL else [f"SELECT job('work', {NUMBER})"]


def stored(server, endpoint):
    server.sql("TRUNCATE ledger")
    for _ in range(4):
        endpoint.sql("SELECT pass(1)", "SELECT pass(1)", ";")
        client = endpoint.wire()
        for step in "BEGIN", "SELECT 1", *STEPS, "COMMIT":
            assert (reply := client.query(step)).code in (None, "0A000", "40001"), reply
        client.close()
    endpoint.sql("SELECT pass(1)", "SELECT pass(1)", ";")
    client, job = endpoint.wire(), f"SELECT job('work', {NUMBER})"
    if (reply := client.query(job)).code == "0A000":  # once, since the node then gives it another backend
        reply = client.query(job)
    expect(reply.ok, f"the call by itself gets {reply}")
    return {value for (value,) in server.sql("TABLE ledger")}


def case(site):
    server = site.postgres(fsync="off", autovacuum="off")
    server.sql(SCHEMA)
    assert stored(server, server) == {NUMBER}
    values = stored(server, site.proxy(server))
    expect(values == {NUMBER}, f"{values} was stored, and directly {NUMBER}")


main(case)
