package merge

import (
	"unique"

	"pgcarpool/internal/backend"
	"pgcarpool/internal/sqltext"
)

// scope is all of a session that can change what a statement means.
type scope struct {
	login    backend.Login
	settings backend.Settings // those of its flushes
	dialect  sqltext.Dialect
	context  string // set only in a family; see catalog.ContextSQL
}

// inertSettings do not change what an insert stores or returns.
var inertSettings = []string{
	"application_name", "idle_in_transaction_session_timeout", "idle_session_timeout", "transaction_timeout",
	"tcp_keepalives_idle", "tcp_keepalives_interval", "tcp_keepalives_count", "tcp_user_timeout",
}

// flushSettings replace the client's own on a flush.
var flushSettings = map[string]string{
	"lock_timeout": lockWait.String(),
	// Below the default deadlock_timeout, so that a flush never makes an
	// application's transaction the victim of a deadlock.
	"statement_timeout":   "800ms",
	"client_min_messages": "warning", // a commit that is not replicated says so in a warning
	"plan_cache_mode":     "force_generic_plan",
	"jit":                 "off",
	"enable_seqscan":      "off", // a plan made while a parent table is small must last
}

func newScope(login backend.Login, settings backend.Settings, dialect sqltext.Dialect) unique.Handle[scope] {
	for _, name := range inertSettings {
		settings = settings.Without(name)
	}
	for name, value := range flushSettings {
		settings = settings.With(name, value)
	}
	return unique.Make(scope{login: login, settings: settings, dialect: dialect})
}
