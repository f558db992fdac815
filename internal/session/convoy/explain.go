package convoy

import (
	"cmp"
	"strings"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/merge"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/convoy/form"
	"github.com/pgcarpool/pgcarpool/internal/session/options"
)

// FormOf returns that of a text which may be a read, with literals or parameters, or else nil. It is for tools that serve no client.
func FormOf(sql string, d sqltext.Dialect) *form.Form {
	var key form.Key
	if !form.StartsQuery([]byte(sql), d) {
		return nil
	} else if !key.Lift([]byte(sql), d) {
		key.Set([]byte(sql), nil)
	}
	return form.New(key.Bytes, d)
}

// SettingsObstacle is Obstacle for a client's default_transaction_isolation and statement_timeout.
func SettingsObstacle(level string, timeout time.Duration, v *plain.Verdict) string {
	switch {
	case isolation(level).bars(v):
		return "default_transaction_isolation is " + strings.ToUpper(level)
	case isTooShort(timeout):
		return "statement_timeout is under " + leastTimeout.String()
	}
	return ""
}

// Obstacle returns why a node would not merge a form that has a verdict, or "".
func Obstacle(cfg options.Convoy, off Off, f *form.Form, v *plain.Verdict) string {
	p := f.Judge(v)
	switch why := cmp.Or(f.Obstacle, p.Obstacle); {
	case why != "":
		return why
	case cfg.Timeout == 0:
		return "convoy-timeout is 0"
	case len(f.SQL) > maxRequest:
		return "it is longer than 8 KB"
	case off.has(p.Tables):
		return merge.ReasonOff
	}
	return ""
}
