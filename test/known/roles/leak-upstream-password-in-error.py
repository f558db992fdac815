"""An upstream URL with a driver's scheme, or without its flag, is written to the log with its password, and shown by /readyz.

Control: the URL is given as the manual says.
"""

import subprocess

from rig import CONTROL, HOST, PGCARPOOL, expect, main, until

PASSWORD = "correct-horse"


def case(site):
    server = site.postgres()
    url = server.url(password=PASSWORD)
    default = {"PGHOST": HOST, "PGPORT": str(server.port), "PGUSER": "postgres"}  # stands for a server on the node's own machine

    node = site.proxy(url if CONTROL else url.replace("postgres:", "postgresql+psycopg:", 1), env=default, wait=False)
    until(lambda: node.ready() or not node.alive() or PASSWORD in node.log(), 5)
    check = subprocess.run([PGCARPOOL, "check", *(["--upstream"] if CONTROL else []), url], env=default, capture_output=True, text=True, check=False)

    places = {"the log": node.log(), "/readyz": node.get("/readyz")[1], "the output of check": check.stdout + check.stderr}
    shown = [place for place, text in places.items() if PASSWORD in text]
    expect(not shown, f"the password is in {', '.join(shown)}")


main(case)
