package hint

import "pgcarpool/internal/session/classify"

// Subscriptions name their origins with this prefix, and keep them in use.
const originsSQL = `SELECT roident FROM pg_replication_origin WHERE NOT starts_with(roname, 'pg_') LIMIT 1`

// Origins returns Taints if the cluster has a replication origin that any code may have given the session.
// No scrub clears one, and only a privileged role may ask whether it has one.
func Origins(ask Ask) (classify.Effects, error) {
	rows, err := ask(originsSQL)
	switch {
	case len(rows) > 0:
		return classify.Taints, nil
	case isLasting(err): // or each transaction of a role with a closed catalog would cost a backend
		return 0, nil
	}
	return 0, err
}
