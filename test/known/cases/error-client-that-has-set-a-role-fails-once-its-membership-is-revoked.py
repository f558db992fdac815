"""A client runs SET ROLE, and the membership is then revoked. Directly it goes on in that role. Through a node it gets 42501 for a plain SELECT as soon as it
needs another backend.

Who meets it: pools that set a role once for each connection, when the membership is withdrawn, as at the end of a Vault lease.
Control: another membership is revoked.
Cause: the node repeats the client's SET ROLE on each backend that it moves to, and the server tests the membership each time.
Fix to consider: pin a client to the backend that has its role once a revocation is seen, or state that as meant.
Found by a model trying suspected losses.
"""

from rig import CONTROL, main, same


def answers(server, endpoint):
    server.sql("GRANT staff, spare TO app")
    client = endpoint.wire(user="app")
    client.must("SET ROLE staff")
    client.must("SELECT 1")
    server.sql(f"REVOKE {'spare' if CONTROL else 'staff'} FROM app")
    others = [endpoint.wire(user="app") for _ in range(3)]
    for other in others:
        other.must("BEGIN; SELECT 1")
    return [client.query("SELECT current_user").gist for _ in range(2)]


def case(site):
    server = site.postgres(fsync="off")
    server.sql("CREATE ROLE staff; CREATE ROLE spare; CREATE ROLE app LOGIN")
    same(answers(server, server), answers(server, site.proxy(server)))


main(case)
