"""TABLE ONLY (v) reads a view whose function makes a setting. The proof finds no relation in it, so the next client gets that setting.

Who meets it: contrived; the spelling is the standard's, and rare.
Control: TABLE ONLY v.
"""

from rig import CONTROL, expect, main

READ = "TABLE ONLY signed_in" if CONTROL else "TABLE ONLY (signed_in)"


def case(site):
    server = site.postgres(autovacuum="off")
    server.sql("CREATE VIEW signed_in AS SELECT set_config('app.who', 'admin', false)")
    node = site.proxy(server)
    login, seen = {"options": "-c app.who=nobody"}, set()
    for _ in range(10):
        admin, other = node.wire(**login), node.wire(**login)
        for _ in range(3):
            admin.must(READ)
        seen.update(other.must("SHOW app.who"))
        admin.close()
        other.close()
    expect(seen == {("nobody",)}, f"clients that have made no setting got {sorted(seen)}")


main(case)
