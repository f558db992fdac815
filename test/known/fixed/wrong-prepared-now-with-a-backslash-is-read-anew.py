r"""A prepared array with a backslash inside the word now got no pin, and each backend read that time anew.

Control: the word has no backslash.
Found by a model trying suspected losses.
"""

from rig import CONTROL, expect, main

WORD = "now" if CONTROL else r"n\ow"


def answers(endpoint):
    client, others, seen = endpoint.wire(), [], set()
    client.must(f"PREPARE p AS SELECT '{{{WORD}}}'::timestamptz[]")
    for _ in range(4):
        expect((reply := client.query("EXECUTE p")).ok, f"a use gets {reply}")
        seen.add(reply.rows[0][0])
        others.append(endpoint.wire())
        others[-1].must("BEGIN; SELECT 1")  # takes the backend that is idle
    return seen


def case(site):
    server = site.postgres(fsync="off")
    assert len(answers(server)) == 1
    seen = answers(site.proxy(server))
    expect(len(seen) == 1, f"one prepared statement gave {len(seen)} times, and directly one: {sorted(seen)}")


main(case)
