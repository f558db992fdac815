package advise

import (
	"context"
	"regexp"
	"slices"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/merge/plan"
	"github.com/pgcarpool/pgcarpool/internal/operate/check"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/convoy"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
)

func (a Adviser) judgeIn(ctx context.Context, database string, statements []*statement) {
	login := a.Upstream.Own()
	login.Database = database
	conn, err := a.Upstream.Dial(ctx, login, backend.Own)
	if err != nil {
		for _, st := range statements {
			st.unknown = err.Error()
		}
		return
	}
	defer conn.Quit()
	leave := a.Pool.Join(login, new(pool.Told), func() {})
	defer leave()
	role := login.User
	if rows, _ := a.Pool.ScriptAs(ctx, login, "SELECT CURRENT_USER"); len(rows) == 1 { // an error shows again below
		role = rows[0][0]
	}
	var prover plain.Prover
	prover.Vouch(a.Vouched)

	var proved []*statement
	var verdicts []*plain.Verdict
	for _, st := range statements {
		if st.Hidden {
			st.unknown = "another role's statement is hidden; grant pg_read_all_stats to " + login.User
			continue
		}
		sql := mend(st.SQL)
		a.explain(ctx, st, sql, role)
		claim := plain.Parse([]byte(sql), dialect, nil)
		proved, verdicts = append(proved, st), append(verdicts, prover.Prove(&claim, nil, func() []string { return []string{plain.Unknown} }))
	}
	_, _ = prover.Refresh(check.Asker(ctx, conn), 0, verdicts) // what it cannot settle makes an owner, as in a session
	for i, v := range verdicts {
		proved[i].rides = a.wouldRide(proved[i], v)
		if st := proved[i]; v.Level == plain.Owner {
			st.owner, st.byValues = v.Cause.String(), v.Cause.Object == "" && strings.Contains(st.SQL, "$1")
		} else if v.Kinds.Has(plain.Keeps) {
			st.owner = "it leaves a session's lock, a held cursor or a temporary object, for as long as that lasts"
		}
	}
}

// wouldRide reports whether a statement is a read that convoys would take.
func (a Adviser) wouldRide(st *statement, v *plain.Verdict) bool {
	f := convoy.FormOf(mend(st.SQL), dialect)
	return f != nil && !st.Writes && convoy.Obstacle(a.Convoy, a.Engine.MergingOff(), f, v) == "" &&
		st.Rows/st.Calls <= convoy.MaxRows && st.Millis/st.Calls <= 1000*a.Convoy.Budget().Seconds()
}

// The extension makes parameters of the constants in interval '1 day' and EXTRACT(EPOCH FROM t), which is no longer SQL.
var (
	typedLiteral = regexp.MustCompile(`(?i)\b(interval|date|time(?:stamp)?(?:tz|\s+with(?:out)?\s+time\s+zone)?|uuid|jsonb?|numeric)\s+(\$\d+)`)
	timeField    = regexp.MustCompile(`(?i)\bextract\s*\(\s*(\$\d+)\s+from\b`)
)

func mend(sql string) string {
	return timeField.ReplaceAllString(typedLiteral.ReplaceAllString(sql, "$2::$1"), "date_part($1,")
}

// explain asks as the statement's role, since rights and row security count. That can run the role's own functions,
// which could undo a SET ROLE. So only the login's own statements are tried.
func (a Adviser) explain(ctx context.Context, st *statement, sql, defaultRole string) {
	user := a.Upstream.Own().User
	if st.Role != user && st.Role != defaultRole {
		st.unknown = "it is another role's; run advise as " + st.Role
		return
	}
	login := backend.Login{Database: st.Database, User: user}
	x, err := a.Engine.Explain(ctx, login, a.Settings, sql)
	if err != nil {
		st.unknown = err.Error()
	} else if i := slices.IndexFunc(x.Causes, func(c *plan.Refusal) bool { return c.Unread }); i >= 0 {
		st.unknown = x.Causes[i].Reason + ". " + x.Causes[i].Hint
	} else if sure := a.sureCauses(ctx, login, sql, x.Causes); len(sure) == 0 && len(x.Causes) > 0 {
		st.unknown = "it depends on constants that the statistics hide; give it to explain"
	} else {
		st.judged, st.causes = true, sure
	}
}

var parameter = regexp.MustCompile(`\B\$(\d+)\b`)

// sureCauses returns the causes that remain if the parameters were constants, as any of them may have been.
func (a Adviser) sureCauses(ctx context.Context, login backend.Login, sql string, causes []*plan.Refusal) []*plan.Refusal {
	if len(causes) == 0 {
		return nil
	}
	spelled, _ := a.Engine.Explain(ctx, login, a.Settings, parameter.ReplaceAllString(sql, "'$1'")) // an error confirms none
	return slices.DeleteFunc(slices.Clone(causes), func(c *plan.Refusal) bool {
		return !slices.ContainsFunc(spelled.Causes, func(other *plan.Refusal) bool { return other.Reason == c.Reason })
	})
}
