"""A schema ahead of pg_catalog on the path has its own pg_terminate_backend, which ends nobody. A client calls it with the ID from another's login.
Directly that function answers. Through a node it does not run, and the other client is ended.

Control: the call names the schema.
"""

from rig import CONTROL, main, same


def outcome(endpoint):
    worker, caller = endpoint.wire(), endpoint.wire()
    caller.must("SET search_path = own, pg_catalog")
    answer = caller.must(f"SELECT {'own.' if CONTROL else ''}pg_terminate_backend({int.from_bytes(worker.key[:4], 'big')})")
    return answer, worker.query("SELECT 1").gist


def case(site):
    server = site.postgres()
    server.sql("CREATE SCHEMA own; CREATE FUNCTION own.pg_terminate_backend(int) RETURNS bool LANGUAGE sql AS 'SELECT false'")
    same(outcome(server), outcome(site.proxy(server)))


main(case)
