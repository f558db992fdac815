"""Laravel sends an insert again after any lost connection, with no proxy too. Through a node only that node's death makes it do so."""

import subprocess
import threading

from rig import expect, main, same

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
    count = lambda: int(server.value("SELECT count(*) FROM note"))

    def copies(first, second, fault=lambda: None):
        """Breaks the link, and runs fault, when the row has committed and its reply is on the way."""
        server.sql("DELETE FROM note")
        done, lock = threading.Event(), threading.Lock()

        def inspect(direction, data):
            with lock:
                if done.is_set() or direction != "down" or not (b"Z\0\0\0\5I" in data and b"INSERT 0 1" in data and count()):
                    return True
                done.set()
                fault()
                return False

        link.inspect = inspect
        subprocess.run(["php", site.write("insert.php", LARAVEL), f"{first.port},{second.port}"], capture_output=True, check=False)
        assert done.is_set()
        return count()

    direct = copies(link, server)
    assert direct == 2, "Laravel no longer resends, so docs/compatibility.md is out of date"
    expect(copies(node, spare) == 1, "a living node let Laravel resend")
    same(direct, copies(node, spare, lambda: (node.process.kill(), node.process.wait())), "copies after a kill")


main(case)
