package residue

import (
	"encoding/hex"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/plain"
)

// The server tests two rights only when it compiles: that to the schema of a variable's type, and that to a function whose body
// it puts into a domain's check. A role that has one thus lends it to all later roles on that backend. So the server is asked
// about each role, and a backend that has tested a right serves no other client's role that lacks it.

// CurrentRole stands among a Use's Roles for that which the transaction has by now. Nobody can be asked about plain.Unknown.
const CurrentRole = "\x00current"

// rights is what is known of those on one backend.
type rights struct {
	known     map[grant]standing
	lenders   map[plain.Right]users // the clients that may have passed the test of each
	all       []plain.Right         // that it may have tested
	functions []plain.Right         // those of all that are to a function
}

// grant is one role's right.
type grant struct {
	role  string
	right plain.Right
}

type standing struct {
	asked plain.Moment // zero if the server has never said
	lacks bool
	used  users // who may have had it tested
}

// split returns a right without its Role, and the roles for which the statement has it tested.
func (u *Use) split(right plain.Right) (plain.Right, []string) {
	roles := u.Roles
	if right.Role != "" {
		roles = []string{right.Role}
	}
	return plain.Right{OID: right.OID, Function: right.Function}, roles
}

// needs yields each of some rights with each role for which it must hold.
func (u *Use) needs(needed []plain.Right) iter.Seq[grant] {
	return func(yield func(grant) bool) {
		for _, given := range needed {
			right, roles := u.split(given)
			for _, role := range roles {
				if !yield(grant{role, right}) {
					return
				}
			}
		}
	}
}

func (r *rights) note(u *Use) {
	for _, given := range u.Statement.Rights {
		right, under := u.split(given)
		if !slices.Contains(r.all, right) {
			if r.all = append(r.all, right); right.Function {
				r.functions = append(r.functions, right)
			}
		}
		for _, role := range under {
			s := r.known[grant{role, right}]
			s.used, s.lacks = s.used.with(u.Client), s.lacks && s.asked >= u.oldestAnswer(role)
			r.set(grant{role, right}, s)
		}
	}
}

func (r *rights) set(g grant, s standing) {
	put(&r.known, g, s)
	if s.used != nobody && !s.lacks { // a later revocation does not take that back
		put(&r.lenders, g.right, r.lenders[g.right].with(&Client{ID: uint64(s.used)}))
	}
}

// objection looks for a right that another client may have passed the test of, and that one of a Use's roles is not known to have.
func (r *rights) objection(u *Use, needed []plain.Right) (why Reason) {
	for g := range u.needs(needed) {
		switch s := r.known[g]; {
		case !r.lenders[g.right].others(u.Client):
		case s.asked < u.oldestAnswer(g.role):
			why = UnknownRight
		case s.lacks:
			return Right
		}
	}
	return why
}

// oldestAnswer returns the moment from which an answer about a role holds for a Use.
func (u *Use) oldestAnswer(role string) plain.Moment {
	if role == CurrentRole {
		return max(u.Admitted, 1)
	}
	return max(u.oldestTrusted(), 1)
}

// TestsRights reports whether the Use of a statement needs its Roles. starts says that it is a Request's.
func (b *Backend) TestsRights(v *plain.Verdict, starts bool) bool {
	return len(v.Rights) > 0 || starts && len(b.code.rights.all) > 0
}

// Question is one about rights, for the server.
type Question struct {
	roles  []string
	rights []plain.Right
	asked  plain.Moment
}

// Question returns what could be asked ahead of a statement, or nil. Ahead of a Request's, that covers the statements that may follow.
func (b *Backend) Question(u *Use, starts bool) *Question {
	r, since := &b.code.rights, plain.Moment(0)
	if starts && len(u.Statement.Rights) > 0 && u.Client.callsNew(u.Statement) {
		since = u.Now
	}
	q := Question{asked: u.Now}
	add := func(needed []plain.Right) {
		for g := range u.needs(needed) {
			concerns := g.role != plain.Unknown && (b.spoiled == None || r.lenders[g.right].others(u.Client))
			if concerns && r.known[g].asked < max(since, u.oldestAnswer(g.role)) {
				q.add(g)
			}
		}
	}
	if add(u.Statement.Rights); starts {
		add(r.all)
	}
	if q.roles == nil {
		return nil
	}
	for g, s := range r.known { // one that has used a right in vain may have been given it since
		if s.used != nobody && s.lacks && g.role != CurrentRole {
			q.add(g)
		}
	}
	return new(q)
}

func (q *Question) add(g grant) {
	if !slices.Contains(q.roles, g.role) {
		q.roles = append(q.roles, g.role)
	}
	if !slices.Contains(q.rights, g.right) {
		q.rights = append(q.rights, g.right)
	}
}

// lackingSQL takes rows of roles, and rows of rights. It returns the places of each role and right that it lacks, and one row more.
// A role, type or function that is gone is nobody's concern.
const lackingSQL = `SELECT r.n, g.n FROM (VALUES %s) r (n, oid), (VALUES %s) g (n, oid, function)
WHERE NOT CASE WHEN g.function THEN pg_catalog.has_function_privilege(r.oid, g.oid, 'EXECUTE')
ELSE pg_catalog.has_schema_privilege(r.oid, (SELECT typnamespace FROM pg_catalog.pg_type t WHERE t.oid OPERATOR(pg_catalog.=) g.oid), 'USAGE') END
UNION ALL SELECT NULL, NULL`

// roleSQL returns an expression for the OID of a role, which is given as the setting has it.
func roleSQL(role string) string {
	name := "pg_catalog.convert_from(pg_catalog.decode('" + hex.EncodeToString([]byte(role)) + "', 'hex'), 'UTF8')"
	if oid, err := strconv.ParseUint(settings.RoleOID(role), 10, 32); err == nil {
		return fmt.Sprintf("pg_catalog.oid '%d'", oid)
	} else if role == CurrentRole {
		name = "CURRENT_USER"
	}
	return "pg_catalog.to_regrole(pg_catalog.quote_ident(" + name + "))::pg_catalog.oid"
}

// SQL returns the query whose rows Answer takes.
func (q *Question) SQL() string {
	var roles, rights []string
	for n, role := range q.roles {
		roles = append(roles, fmt.Sprintf("(%d, %s)", n, roleSQL(role)))
	}
	for n, right := range q.rights {
		rights = append(rights, fmt.Sprintf("(%d, pg_catalog.oid '%d', %t)", n, right.OID, right.Function))
	}
	return fmt.Sprintf(lackingSQL, strings.Join(roles, ", "), strings.Join(rights, ", "))
}

// Answer takes the rows of a question's SQL. There are none if that has failed.
func (b *Backend) Answer(q *Question, rows [][]string) {
	if len(rows) == 0 {
		return
	}
	lacking := map[[2]string]bool{}
	for _, row := range rows {
		lacking[[2]string(row)] = true
	}
	r := &b.code.rights
	for i, role := range q.roles {
		for j, right := range q.rights {
			g := grant{role, right}
			s := standing{asked: q.asked, lacks: lacking[[2]string{strconv.Itoa(i), strconv.Itoa(j)}]}
			if role != CurrentRole { // which has been another
				s.used = r.known[g].used
			}
			r.set(g, s)
		}
	}
}
