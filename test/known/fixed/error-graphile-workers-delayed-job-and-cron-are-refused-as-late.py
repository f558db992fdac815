"""graphile-worker's documented way to delay a job is SELECT graphile_worker.add_job('mail', run_at := now() + interval '1 day'). The job's key
is NULL, or a text of the caller's, so no time decides a conflict. Still the call gets 40001 "its time would decide a conflict" once it has
waited in the node: in a crowd that outnumbers the backends, or in a PAUSE of 0.1 s. The two functions here are a short imitation.

Control: the caller sends the time as a constant.
Found by a model testing real clients and schemas.
"""

import time

from rig import CONTROL, SYNC, Bind, Execute, Parse, expect, main

SCHEMA = """CREATE TYPE job_spec AS (identifier text, payload json, run_at timestamptz, max_attempts smallint, job_key text);
CREATE TABLE jobs (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, task text, payload json, run_at timestamptz, max_attempts smallint,
  key text UNIQUE, locked_at timestamptz, updated_at timestamptz DEFAULT now());
CREATE FUNCTION add_jobs(specs job_spec[]) RETURNS SETOF jobs LANGUAGE plpgsql AS $$BEGIN
  PERFORM pg_notify('jobs:insert', array_length(specs, 1)::text);
  RETURN QUERY INSERT INTO jobs (task, payload, run_at, max_attempts, key)
  SELECT spec.identifier, coalesce(spec.payload, '{}'::json), coalesce(spec.run_at, now()), coalesce(spec.max_attempts, 25), spec.job_key FROM unnest(specs) spec
  ON CONFLICT (key) DO UPDATE SET payload = excluded.payload, run_at = excluded.run_at, updated_at = now() WHERE jobs.locked_at IS NULL RETURNING *;
END$$;
CREATE FUNCTION add_job(identifier text, payload json = NULL, run_at timestamptz = NULL, max_attempts int = NULL, job_key text = NULL)
RETURNS jobs LANGUAGE plpgsql AS $$DECLARE v_job jobs; BEGIN
  SELECT * INTO v_job FROM add_jobs(ARRAY[(identifier, payload, run_at, max_attempts::smallint, job_key)::job_spec]) LIMIT 1;
  RETURN v_job;
END$$"""
WHEN = "'2040-01-01'" if CONTROL else "now() + interval '1 day'"
ADD = f"SELECT add_job('mail', $1, run_at := {WHEN})"


def case(site):
    server = site.postgres()
    server.sql(SCHEMA)

    node = site.proxy(server)
    writes = {
        node.wire(): write
        for write in [
            (ADD, "{}"),
        ]
    }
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
