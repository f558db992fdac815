"""A login event trigger that audits logins and refuses some clients is bypassed: through the node they get in, and leave no record.

Control: the trigger refuses the whole role, and audits nothing.
"""

from rig import CONTROL, Refused, Skip, expect, main, same

TRIGGER = f"""
CREATE FUNCTION on_login() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN
  IF session_user = 'app' THEN
    IF {CONTROL} OR current_setting('application_name') = 'psql' THEN RAISE 'not with this program' USING ERRCODE = '28000'; END IF;
    INSERT INTO public.audit VALUES (current_setting('application_name'));
  END IF;
END $$;
CREATE EVENT TRIGGER on_login ON login EXECUTE FUNCTION on_login()
"""


def case(site):
    if site.version < 17:
        raise Skip("login event triggers came with PostgreSQL 17")
    server = site.postgres()
    server.sql("CREATE ROLE app LOGIN", "CREATE TABLE audit (program text)", TRIGGER)
    node = site.proxy(server)

    def visit(endpoint, program):
        try:
            endpoint.wire(user="app", application_name=program).close()
        except Refused as refusal:
            return refusal.args[0].code
        return "admitted"

    def play(endpoint):
        server.sql("TRUNCATE audit")
        outcomes = [visit(endpoint, program) for program in ("billing", "shop", "psql")]
        return outcomes, {program for (program,) in server.sql("SELECT program FROM audit")}

    (direct, audited), (proxied, seen) = play(server), play(node)
    if direct[-1] != "28000":
        raise RuntimeError(f"the trigger refuses nobody: {direct}")
    same(direct, proxied, "three logins")
    expect(audited <= seen, f"the audit lacks {audited - seen}")


main(case)
