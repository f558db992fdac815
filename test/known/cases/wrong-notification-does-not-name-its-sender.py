"""A notification from another client carries a backend's process ID, so a listener cannot match it with the ID that the sender got at login.

Control: the sender asks for pg_backend_pid() in the transaction that notifies.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()

    def names_sender(endpoint):
        listener, sender = endpoint.wire(), endpoint.wire()
        listener.must("LISTEN news")
        backend = int(sender.must("SELECT pg_backend_pid(), pg_notify('news', '')")[0][0])
        while (received := listener._next())[0] != "A":  # a Reply leaves the process ID out
            pass
        return received[1][:4] == (backend.to_bytes(4, "big") if CONTROL else sender.key[:4])

    same(names_sender(server), names_sender(site.proxy(server)), "the listener knows the sender")


main(case)
