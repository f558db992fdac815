"""A default, or a trigger, computes to_tsvector('site', 'cats'). ALTER TEXT SEARCH CONFIGURATION gives that a stemmer. New direct clients then store 'cat'.
Through a node new clients go on storing 'cats', for seconds at least, and a search no longer finds their rows.

Control: the configuration is dropped and made again, with the default.
Found by a model trying suspected losses.
"""

import time

from rig import CONTROL, main, same

CALL = "to_tsvector('site', 'cats')"
SCHEMA = f"""DROP SCHEMA public CASCADE; CREATE SCHEMA public; CREATE TEXT SEARCH CONFIGURATION site (COPY = simple);
CREATE TABLE by_default (k int, words tsvector DEFAULT {CALL}); CREATE TABLE by_trigger (k int, words tsvector);
CREATE FUNCTION fill() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.words := {CALL}; RETURN NEW; END$$;
CREATE TRIGGER fill BEFORE INSERT ON by_trigger FOR EACH ROW EXECUTE FUNCTION fill()"""
ALTER = "ALTER TEXT SEARCH CONFIGURATION site ALTER MAPPING FOR asciiword WITH english_stem"


def stored(server, endpoint):
    def write(client):
        return [client.execute(f"INSERT INTO {table} (k) VALUES ($1) RETURNING words", 1).rows for table in ("by_default", "by_trigger")]

    server.sql(SCHEMA)
    client = endpoint.wire()
    for _ in range(10):
        write(client)
    server.sql(f"{SCHEMA}; {ALTER}" if CONTROL else ALTER)
    time.sleep(1)
    return write(endpoint.wire())


def case(site):
    server = site.postgres(fsync="off", autovacuum="off")
    same(stored(server, server), stored(server, site.proxy(server)), "what a new client stores by a default and by a trigger")


main(case)
