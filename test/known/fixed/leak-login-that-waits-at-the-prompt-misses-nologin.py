"""A client has been asked for its password when its role gets NOLOGIN, and answers a second later. The server refuses it with 28000; the node admits it.

Who meets it: contrived, or a race; for at most login-cache. It uses md5 only since that is short to write.
Control: NOLOGIN comes before the client connects.
"""

import hashlib
import socket
import struct
import time

import psycopg

from rig import CONTROL, HOST, main, message, same


def md5(data):
    return hashlib.md5(data).hexdigest().encode()


def case(site):
    server = site.postgres(hba="host all app all md5\nhost all all all trust\n", password_encryption="md5")
    server.sql("CREATE ROLE app PASSWORD 'pw'")

    def attempt(endpoint):
        server.sql("ALTER ROLE app LOGIN")
        earlier = psycopg.connect(endpoint.url("app", password="pw"), autocommit=True)
        earlier.execute("SELECT current_user")
        if CONTROL:
            server.sql("ALTER ROLE app NOLOGIN")
        link, body = socket.create_connection((HOST, endpoint.port), 20), struct.pack("!i", 3 << 16) + b"user\0app\0database\0postgres\0\0"
        link.sendall(struct.pack("!i", len(body) + 4) + body)
        replies = link.makefile("rb")
        salt = replies.read(13)[9:]
        server.sql("ALTER ROLE app NOLOGIN")
        time.sleep(1)
        link.sendall(message("p", b"md5" + md5(md5(b"pwapp") + salt) + b"\0"))
        while (head := replies.read(5))[:1] not in b"EZ":
            replies.read(int.from_bytes(head[1:], "big") - 4)
        return "admitted" if head[:1] == b"Z" else "refused"

    same(attempt(server), attempt(site.proxy(server)), "the login")


main(case)
