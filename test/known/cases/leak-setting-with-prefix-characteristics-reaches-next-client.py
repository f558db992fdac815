"""SET SESSION characteristics.tenant = .. is taken for SET SESSION CHARACTERISTICS AS TRANSACTION. The value reaches the next client.

Who meets it: contrived.
Control: the prefix is "features".
"""

from rig import CONTROL, main, same

NAME = "features.tenant" if CONTROL else "characteristics.tenant"


def case(site):
    server = site.postgres()

    def seen(endpoint):
        setter, other, values = endpoint.wire(), endpoint.wire(), set()
        for n in range(5):
            setter.must(f"SET SESSION {NAME} = {n}")
            values.add(other.must(f"SELECT current_setting('{NAME}', true)")[0][0])
        return sorted(values, key=str)

    same(seen(server), seen(site.proxy(server)), "another client's values")


main(case)
