"""Under sslmode=prefer a cancel goes without TLS once the server has a certificate that Go refuses."""

import os
import subprocess
import time

from rig import CONTROL, HOST, Query, expect, main, until


def case(site):
    server = site.postgres()
    key, certificate = f"{server.data}/server.key", f"{server.data}/server.crt"

    def issue(kind):
        subprocess.run(
            ["openssl", "req", "-x509", "-nodes", "-subj", "/CN=db", "-newkey", kind, "-keyout", key, "-out", certificate], check=True, capture_output=True
        )
        os.chown(key, os.stat(server.data).st_uid, -1)

    issue("rsa:2048")
    server.configure(ssl="on")
    server.stop()
    server.start()
    client = site.proxy(f"postgres://postgres@{HOST}:{server.port}/postgres").wire()
    client.must("SELECT now()")
    issue("rsa:2048" if CONTROL else "rsa-pss")
    server.sql("SELECT pg_reload_conf()")
    time.sleep(1)
    client.send(Query("SELECT pg_sleep(5)"))
    assert until(lambda: server.sql("SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'"))
    client.cancel()
    reply = client.read()
    expect(reply.code == "57014", f"the cancelled statement gave {reply}")


main(case)
