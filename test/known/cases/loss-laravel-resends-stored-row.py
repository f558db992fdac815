"""Laravel sends an insert again by itself when its node is killed, and stores the row twice; so does syslog-ng after error 08007. A unique key prevents it.

Control: the node is not killed.
"""

import subprocess
import threading

from rig import CONTROL, expect, main

LARAVEL = """<?php
require 'Illuminate/Database/autoload.php';
$capsule = new Illuminate\\Database\\Capsule\\Manager();
$capsule->addConnection(['driver' => 'pgsql', 'host' => '127.0.0.1,127.0.0.1', 'port' => $argv[1], 'database' => 'postgres', 'username' => 'postgres']);
$capsule->getConnection()->table('note')->insertGetId(['body' => 'laravel']);
"""


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE note (id bigserial PRIMARY KEY, body text)")
    link = site.relay(server)
    node, spare = site.proxy(link), site.proxy(server)
    count = lambda body: int(server.value(f"SELECT count(*) FROM note WHERE body = '{body}'"))

    def at_commit(body, fault):
        """Runs fault once, when the row has committed and the node has not heard of that."""
        done, lock = threading.Event(), threading.Lock()

        def inspect(direction, data):
            with lock:
                if CONTROL or done.is_set() or direction != "down" or not (b"INSERT 0 1" in data and data.endswith(b"Z\0\0\0\5I") and count(body)):
                    return True
                done.set()
                fault()
                return False

        link.inspect = inspect

    at_commit("laravel", lambda: (node.process.kill(), node.process.wait()))
    subprocess.run(["php", site.write("insert.php", LARAVEL), f"{node.port},{spare.port}"], check=True)
    copies = {body: count(body) for body in ("laravel",)}
    expect(set(copies.values()) == {1}, f"copies of one row: {copies}")


main(case)
