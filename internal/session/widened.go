package session

import (
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/session/prepared"
)

// runAsDescribed deals with an INSERT .. RETURNING * whose table has gained columns between its Parse and its Bind.
// Directly the Parse would have held the table's lock, and the insert would have come first. An insert that may merge
// has no backend to hold that, so it returns just the columns that it would have then. It reports whether it could.
func (s *session) runAsDescribed(name []byte, st *prepared.Statement, now []wire.Field) bool {
	then := st.Desc.Fields
	nothingRan := s.statements.IsNew(st) && s.txn.Idle() && !s.link.Bound // or the change may be the client's own
	if !nothingRan || !s.env.ASCIISafe || s.isRewritten(st) || len(now) < len(then) || !prepared.SameResult(then, now[:len(then)]) {
		return false
	}
	var columns []string
	for _, f := range then {
		columns = append(columns, f.Name)
	}
	sql := sqltext.SpellOutStar(st.SQL, s.env.Dialect, columns)
	if sql != nil {
		s.parseAgain(name, st, sql, prepared.StandIn, nil)
	}
	return sql != nil
}
