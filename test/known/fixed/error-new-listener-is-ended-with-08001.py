"""A client's LISTEN succeeds, and the link of the shared listener then breaks. The session must not end with 08001, which means "nothing has run, send it again".

Control: the link breaks a moment later.
Found by a model checking a record of clients under faults.
"""

import time

from rig import CONTROL, expect, main


def case(site):
    link = site.relay(site.postgres())
    client, shared = site.proxy(link).wire(), []

    def inspect(direction, data):
        if b"pgcarpool listen" in data:
            shared.append(True)
        return CONTROL or not (shared and direction == "up" and b"news" in data)

    link.inspect = inspect
    first = client.query("SELECT 2; LISTEN news")
    if CONTROL:
        time.sleep(0.5)
        link.cut()
    time.sleep(0.5)
    second = client.query("SELECT 2")
    expect("08001" not in (first.code, second.code) or second.end == "I", f"LISTEN got {first}, and the next request {second}")
    return f"{first} {second}"


main(case)
