package advise

import (
	"context"
	"errors"
	"fmt"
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

// vetRoles refuses a superuser, since a role's functions can undo a SET ROLE.
func (a Adviser) vetRoles(ctx context.Context, conn *backend.Conn) error {
	for _, role := range a.Roles {
		rows, err := conn.Query(ctx, `SELECT rolsuper, pg_catalog.pg_has_role(oid, $1::pg_catalog.name, 'MEMBER') FROM pg_catalog.pg_roles WHERE rolname = SESSION_USER`, role)
		switch {
		case err != nil:
			return fmt.Errorf("--role %s: %w", role, err)
		case rows[0][0] == "t":
			return errors.New("--role needs the application's own login in the URL, and no superuser: that role's functions could take its rights")
		case rows[0][1] != "t":
			return fmt.Errorf("--role %s: the URL's role is no member of it", role)
		}
	}
	return nil
}

// judge takes the costliest kinds of statement. Where several roles send one, a verdict for one of them serves for those that cannot be tried.
func (a Adviser) judge(ctx context.Context, statements []*statement) {
	byDatabase, kinds := map[string][]*statement{}, map[string]bool{}
	for _, st := range statements {
		if kinds[st.Key] || len(kinds) < a.Top {
			kinds[st.Key], byDatabase[st.Database] = true, append(byDatabase[st.Database], st)
		}
	}
	for database, statements := range byDatabase {
		a.judgeIn(ctx, database, statements)
	}
	judged := map[string]*statement{}
	for _, st := range statements {
		if st.judged {
			judged[st.Key] = st
		}
	}
	for _, st := range statements {
		if like := judged[st.Key]; like != nil && !st.judged {
			st.like, st.OwnStatement = like, like.OwnStatement
		}
	}
}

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
		st := proved[i]
		st.Rides, st.RunsCode = a.wouldRide(st, v), v.Kinds.Has(plain.RunsCode)
		st.SetsLocal = len(v.Locals)+len(v.Roles) > 0 || strings.Contains(st.SQL, "set_config")
		st.LeavesState = v.Level == plain.Listed && v.Kinds.Has(plain.Settings|plain.Locks|plain.Channels|plain.Cursors|plain.Temporary|plain.Definitions)
		if v.Level == plain.Owner {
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
		st.Rows/st.Calls <= convoy.MaxRows && Measured.work(&st.Facts) <= float64(a.Convoy.Budget().Microseconds())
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
// which could undo a SET ROLE. So only the login's own statements are tried, and those of the roles that it is said to take.
func (a Adviser) explain(ctx context.Context, st *statement, sql, defaultRole string) {
	user := a.Upstream.Own().User
	switch {
	case st.Role == user || st.Role == defaultRole:
	case slices.Contains(a.Roles, st.Role):
		a.Settings = a.Settings.With("role", st.Role)
	case st.CanLogIn:
		st.unknown = "it is another role's; run advise as " + st.Role
		return
	default:
		st.unknown = "its role cannot log in; run advise as the login that takes it, with --role " + st.Role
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
		st.judged, st.causes, st.OwnStatement = true, sure, x.OwnStatement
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
