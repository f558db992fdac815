"""A notice or an error of 100 MB is read whole and copied, and no budget counts it. A few at once pass a node's cap on memory.

Control: the same text comes as a row.
"""

from rig import CONTROL, expect, main

TEXT = "repeat('x', 100000000)"


def case(site):
    node = site.proxy(site.postgres())
    node.wire(timeout=120).must(f"SELECT {TEXT}" if CONTROL else f"DO $$BEGIN RAISE NOTICE '%', {TEXT}; END$$")
    expect(node.megabytes() < 200, f"the node has {node.megabytes()} MB")


main(case)
