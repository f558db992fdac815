package hint

import "pgcarpool/internal/session/classify"

// originsSQL has a row if the cluster has an origin that is no subscription's. It tells whether the role may ask if
// its session has one, and whether its login, a role of the login's or some function has the right to give it one.
const originsSQL = `SELECT has_function_privilege('pg_replication_origin_session_is_setup()', 'EXECUTE'),
  EXISTS (SELECT FROM (SELECT session_user UNION ALL SELECT pg_get_userbyid(proowner) FROM pg_proc WHERE prosecdef) r (name)
    WHERE has_function_privilege(name, 'pg_replication_origin_session_setup(text)', 'EXECUTE'))
  OR EXISTS (SELECT FROM pg_proc p, aclexplode(p.proacl) a
    WHERE p.oid = 'pg_replication_origin_session_setup(text)'::regprocedure AND pg_has_role(session_user, a.grantee, 'MEMBER'))
FROM pg_replication_origin WHERE NOT starts_with(roname, 'pg_') LIMIT 1`

// Origins returns Opaque if the session has a replication origin, which no scrub clears, and Taints if it may have one.
func Origins(ask Ask) (classify.Effects, error) {
	rows, err := ask(originsSQL)
	switch {
	case len(rows) > 0 && rows[0][0] == "t":
		if rows, err = ask("SELECT 1 WHERE pg_replication_origin_session_is_setup()"); len(rows) > 0 {
			return classify.Opaque, nil
		}
	case len(rows) > 0 && rows[0][1] == "t":
		return classify.Taints, nil
	case len(rows) > 0: // a superuser needs no grant. This is asked apart, since pg_roles may be closed
		if rows, err = ask("SELECT 1 FROM pg_roles WHERE rolsuper AND pg_has_role(session_user, oid, 'MEMBER')"); len(rows) > 0 {
			return classify.Taints, nil
		}
	}
	if isLasting(err) { // or each transaction of a role with a closed catalog would cost a backend
		return 0, nil
	}
	return 0, err
}
