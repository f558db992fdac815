"""A table has the audit trigger of PostgreSQL's wiki ("Audit trigger 91plus"; shortened here). It fills a variable by ROW(nextval(..), ..,
current_timestamp, ..) and runs INSERT INTO logged_actions VALUES (audit_row.*). No statement has ON CONFLICT, a guard or a rounded time,
and the only keys are serial. Still plain inserts and updates by key get 40001 "its time would decide a conflict" once they have waited in
the node: in a crowd that outnumbers the backends, or in a PAUSE of 0.1 s.

Control: the trigger gives the same values to its INSERT one by one.
Found by a model testing real clients and schemas.
"""

import time

from rig import CONTROL, SYNC, Bind, Execute, Parse, expect, main

VALUES = """nextval('audit.logged_actions_event_id_seq'), TG_TABLE_NAME::text, session_user::text, current_timestamp, statement_timestamp(),
clock_timestamp(), txid_current(), substring(TG_OP, 1, 1)"""
WIKI = f"""DECLARE audit_row audit.logged_actions;
BEGIN
  audit_row = ROW({VALUES}, NULL);
  audit_row.row_data = hstore(NEW.*);
  INSERT INTO audit.logged_actions VALUES (audit_row.*);
  RETURN NULL;
END"""
SPELT = f"BEGIN INSERT INTO audit.logged_actions VALUES ({VALUES}, hstore(NEW.*)); RETURN NULL; END"
INSERT, UPDATE = "INSERT INTO accounts (name) VALUES ($1)", "UPDATE accounts SET name = 'x' WHERE id = $1"


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE EXTENSION hstore; CREATE SCHEMA audit; CREATE TABLE accounts (id serial PRIMARY KEY, name text)",
        """CREATE TABLE audit.logged_actions (event_id bigserial PRIMARY KEY, table_name text, session_user_name text, action_tstamp_tx timestamptz,
        action_tstamp_stm timestamptz, action_tstamp_clk timestamptz, transaction_id bigint, action text, row_data hstore)""",
        f"CREATE FUNCTION audit.if_modified_func() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, public AS $${SPELT if CONTROL else WIKI}$$",
        "CREATE TRIGGER audit_trigger_row AFTER INSERT OR UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION audit.if_modified_func()",
    )

    node = site.proxy(server)
    writes = {node.wire(): write for write in [(INSERT, "a"), (UPDATE, 1)]}
    for client, write in writes.items():
        assert client.execute(*write).ok
    node.console("PAUSE")
    for client, (sql, value) in writes.items():
        client.send(Parse(sql), Bind(value), Execute(), SYNC)
    time.sleep(0.1)
    node.console("RESUME")
    codes = [client.read().code for client in writes]
    expect(not any(codes), f"the held writes get {codes}")


main(case)
