"""A table with created_at DEFAULT now() has an event trigger in the form that Hasura generates: it turns the row into JSON by
row_to_json((SELECT e FROM (SELECT NEW.id, ..) e)), and logs that under a random UUID, in a block with EXCEPTION WHEN undefined_function.
Nothing has ON CONFLICT, a guard or a time in a key. Still plain writes get 40001 "its time would decide a conflict" once they have waited
in the node: in a crowd that outnumbers the backends, or in a PAUSE of 0.1 s.

Control: the trigger has no handler.
Found by a model testing real clients and schemas.
"""

import time

from rig import CONTROL, SYNC, Bind, Execute, Parse, expect, main

LOG = "PERFORM insert_event_log(TG_OP, _data);"
SCHEMA = f"""CREATE TABLE accounts (id serial PRIMARY KEY, name text, created_at timestamptz DEFAULT now());
CREATE TABLE event_log (id text PRIMARY KEY DEFAULT gen_random_uuid(), payload jsonb, created_at timestamp DEFAULT now());
CREATE FUNCTION insert_event_log(op text, row_data json) RETURNS text LANGUAGE plpgsql AS $$DECLARE id text; payload json; BEGIN
  id := gen_random_uuid();
  payload := json_build_object('op', op, 'data', row_data);
  INSERT INTO event_log (id, payload) VALUES (id, payload);
  RETURN id;
END$$;
CREATE FUNCTION notify_event() RETURNS trigger LANGUAGE plpgsql AS $$DECLARE _data json; BEGIN
  _data := json_build_object('new', row_to_json((SELECT "e" FROM (SELECT NEW."id", NEW."name", NEW."created_at") AS "e")));
  BEGIN {LOG} {"" if CONTROL else "EXCEPTION WHEN undefined_function THEN " + LOG} END;
  RETURN NULL;
END$$;
CREATE TRIGGER notify_event AFTER INSERT OR UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION notify_event()"""
INSERT, UPDATE = "INSERT INTO accounts (name) VALUES ($1)", "UPDATE accounts SET name = 'x' WHERE id = $1"


def case(site):
    server = site.postgres()
    server.sql(SCHEMA)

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
