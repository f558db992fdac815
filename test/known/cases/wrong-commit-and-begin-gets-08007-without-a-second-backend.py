"""A role at its CONNECTION LIMIT sends "COMMIT; BEGIN"; the commit is durable and nothing has failed, but it gets 08007 and its session ends.

Control: the role has no limit.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (n int)")
    answers = []
    for role, endpoint in (("direct", server), ("proxied", site.proxy(server))):
        server.sql(f"CREATE ROLE {role} LOGIN CONNECTION LIMIT {-1 if CONTROL else 1}", f"GRANT ALL ON t TO {role}")
        client = endpoint.wire(user=role)
        client.must("BEGIN")
        client.must("INSERT INTO t VALUES (1)")
        answers.append(client.query("COMMIT; BEGIN").gist)
    same(*answers)


main(case)
