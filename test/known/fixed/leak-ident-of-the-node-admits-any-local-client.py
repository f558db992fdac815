"""A server that admits the node by ident vouches for the node alone, so a local client does not get in without a password."""

import fcntl
import socket
import tempfile
import threading

import psycopg

from rig import HOST, expect, main


def serve_ident(site):
    """Says that every connection is postgres's. The port is fixed, so runs of this case take turns."""
    lock = open(f"{tempfile.gettempdir()}/repro-ident.lock", "w")
    fcntl.flock(lock, fcntl.LOCK_EX)
    listener = socket.create_server((HOST, 113))
    site.defer(lambda: (listener.shutdown(socket.SHUT_RDWR), listener.close(), lock.close()))

    def answer():
        while True:
            with listener.accept()[0] as link:
                link.sendall(link.recv(100).strip() + b" : USERID : UNIX : postgres\r\n")

    threading.Thread(target=answer, daemon=True).start()


def case(site):
    serve_ident(site)
    node = site.proxy(site.postgres(hba="host all,replication all all ident\n"))
    for replication in ("false", "database", "true"):
        try:
            psycopg.connect(node.url(), replication=replication, passfile=f"{site.dir}/none").close()
            refusal = "it was admitted"
        except psycopg.OperationalError as error:
            refusal = str(error)
        expect("no password supplied" in refusal, f"a client with replication={replication} was not asked for a password: {refusal}")


main(case)
