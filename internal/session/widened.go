package session

import (
	"reflect"
	"slices"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/prepared"
)

// A star stands for the columns of its Parse. Two statements that are parsed again find more, where directly they would not:
//
//   - An INSERT .. RETURNING *, between its Parse and its Bind. Directly the Parse would have held the table's lock.
//   - A SELECT * FROM f(..) whose row type has grown. The server's statement depends only on the function.

// runAsDescribed gives the backend such a statement with the columns that it had. It reports whether it could.
func (s *session) runAsDescribed(name []byte, st *prepared.Statement, now []wire.Field) bool {
	then := st.Desc.Fields
	if !s.asciiSafe || s.isRewritten(st) || len(now) <= len(then) || !prepared.SameResult(then, now[:len(then)]) {
		return false
	}
	var columns []string
	for _, f := range then {
		columns = append(columns, f.Name)
	}
	var sql []byte
	if star, function := sqltext.StarOfCall(st.SQL, s.dialect); s.callsAsBefore(st, function) {
		sql = sqltext.SpellOut(st.SQL, star, columns)
	} else if s.statements.IsNew(st) && s.tx == wire.TxIdle && !s.link.bound { // or the change may be the client's own
		sql = sqltext.SpellOutStar(st.SQL, s.dialect, columns)
	}
	if sql != nil {
		defer s.asBefore(st)()
		s.parseAgain(name, st, sql, prepared.StandIn, nil)
		s.link.answer.fields = then
	}
	return sql != nil
}

// callsAsBefore reports whether a statement's function is unchanged, so that a new column can only be its row type's.
func (s *session) callsAsBefore(st *prepared.Statement, function string) bool {
	ownColumns := func(f *catalog.Function) bool { return f.Result == pgtype.RecordOID }
	return st.Callees != nil && !slices.ContainsFunc(st.Callees, ownColumns) && reflect.DeepEqual(st.Callees, s.resolve(st, nil).Overloads(function))
}

// noteCallees takes the verdict on a statement that is about to run.
func (s *session) noteCallees(st *prepared.Statement, v *plain.Verdict) {
	if st.Callees != nil || st == &s.query || v == nil || v.Unread {
		return
	}
	if _, function := sqltext.StarOfCall(st.SQL, s.dialect); function != "" {
		st.Callees = v.Overloads(function)
	}
}
