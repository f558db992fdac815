"""PGOPTIONS that the server takes only at login fail: log_disconnections is refused, and session_preload_libraries loads nothing.

Control: the option is work_mem.
"""

from rig import CONTROL, Refused, main, same

OPTIONS = "-c session_preload_libraries=auto_explain", "-c log_disconnections=on", "-S 2048"
SHOW = "SELECT current_setting('auto_explain.log_min_duration', true), current_setting('log_disconnections'), current_setting('work_mem')"


def case(site):
    server = site.postgres()
    node = site.proxy(server)

    def log_in(endpoint, options):
        try:
            return endpoint.sql(SHOW, options=options)[0]
        except Refused as refusal:
            return refusal.args[0].code

    chosen = ["-c work_mem=2048"] if CONTROL else OPTIONS
    direct, proxied = ([log_in(endpoint, options) for options in chosen] for endpoint in (server, node))
    if any(isinstance(answer, str) or answer == log_in(server, "") for answer in direct):
        raise RuntimeError(f"an option has no effect: {direct}")
    same(direct, proxied)


main(case)
