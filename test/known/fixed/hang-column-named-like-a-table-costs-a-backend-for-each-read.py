"""Reading a column that is named like a table, whose domain's check has an enum variable, costs no new backends."""

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres(log_connections="on")
    column = "state" if CONTROL else "status"
    server.sql(
        "CREATE TYPE phase AS ENUM ('open', 'done')",
        "CREATE FUNCTION is_phase(v text) RETURNS bool LANGUAGE plpgsql AS $$ DECLARE p phase := v; BEGIN RETURN true; END $$",
        "CREATE DOMAIN phase_name AS text CHECK (is_phase(VALUE))",
        f"CREATE TABLE status (id int, name phase_name); CREATE TABLE orders (id int, {column} int)",
    )
    client = site.proxy(server).wire()
    before = server.log().count("connection authorized")
    for _ in range(100):
        client.must(f"SELECT {column} FROM orders")
    logins = server.log().count("connection authorized") - before
    expect(logins < 10, f"100 reads cost the server {logins} logins")


main(case)
