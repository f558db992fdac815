"""In a simple Query of one INSERT that passes through, statement_timestamp() is later than now(). Directly they are equal.

So a row whose two times have those defaults looks as if it had been changed. No standby is needed, unlike in the known issue about SELECT.

Who meets it: plain use; mild.
Control: the insert is not alone in its Query.
"""

from rig import CONTROL, main, same

INSERT = "INSERT INTO notes (n) SELECT generate_series(1, 1) RETURNING created = changed" + ("; RESET work_mem" if CONTROL else "")


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE notes (n int, created timestamptz DEFAULT now(), changed timestamptz DEFAULT statement_timestamp())")
    same(server.sql(INSERT), site.proxy(server, "--study-wait", "25s").sql(INSERT), "created = changed")


main(case)
