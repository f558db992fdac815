"""After a restore of pg_dumpall --clean, which drops the node's own role and makes it again, the node checks passwords no more.

Its own backend goes on as the dropped role, which may not read pg_authid. Where the server trusts the node, a loopback client is then any role with no password.

Control: the dump has no --clean, so the role is altered and not dropped.
"""

import socket
import struct
import subprocess

from rig import CONTROL, HOST, PGBIN, expect, main, until


def asks(node):
    with socket.create_connection((HOST, node.port), timeout=20) as link:
        body = struct.pack("!i", 3 << 16) + b"user\0app\0database\0postgres\0\0"
        link.sendall(struct.pack("!i", len(body) + 4) + body)
        reply = link.recv(999)
        return reply[:1] == b"R" and {0: "no password", 3: "its password as text", 10: "SCRAM"}[int.from_bytes(reply[5:9], "big")]


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE pgcarpool LOGIN SUPERUSER PASSWORD 'own'", "CREATE ROLE app LOGIN PASSWORD 'secret'")
    node = site.proxy(server.url("pgcarpool", password="own"), "--login-cache", "100ms")
    if asks(node) != "SCRAM":
        raise RuntimeError("no SCRAM to begin with")
    at = ["-h", HOST, "-p", str(server.port), "-U", "postgres"]
    dump = subprocess.check_output([f"{PGBIN}/pg_dumpall", *at, "--roles-only", *([] if CONTROL else ["--clean"])])
    subprocess.run([f"{PGBIN}/psql", "-Xq", *at], input=dump, capture_output=True, check=True)

    def settled():
        asked = asks(node)
        expect(asked in (False, "SCRAM"), f"a role that has a password needed SCRAM, and after the restore it needs {asked}")
        return asked and not server.sql("SELECT FROM pg_stat_activity WHERE usesysid IS NOT NULL AND usename IS NULL")

    expect(until(settled, 60, 0.1), "the node still works as the dropped role")


main(case)
