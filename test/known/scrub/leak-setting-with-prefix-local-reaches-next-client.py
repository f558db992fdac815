"""A client sends SET local.tenant = 'acme', and other clients then read that tenant as their own.

Control: the setting is named app.tenant.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    node = site.proxy(server)
    name = "app.tenant" if CONTROL else "local.tenant"
    read = f"SELECT coalesce(current_setting('{name}', true), '')"

    def play(endpoint):
        first, other = endpoint.wire(), endpoint.wire()
        first.must(f"SET {name} = 'acme'")
        seen = other.must(read)
        other.must("BEGIN")
        other.must(read)
        return seen, first.must(read)

    direct = play(server)
    if direct != ([("",)], [("acme",)]):
        raise RuntimeError(f"the setting did not take effect: {direct}")
    same(direct, play(node), "the tenant of the other client, and of the one that set it")


main(case)
