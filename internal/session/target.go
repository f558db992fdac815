package session

import (
	"bytes"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// target guesses from its start which table a large request writes. That only decides whom it waits behind for memory.
func (s *session) target() string {
	const head = 4 << 10
	sql := s.arrivingSQL()
	_, name := sqltext.TargetOf(sql[:min(len(sql), head)], s.env.dialect)
	if name.Name == "" {
		return s.client.Login.User
	}
	if name.Schema == "" {
		name.Schema, _ = s.env.settings.Get(searchPath)
	}
	return name.String()
}

// arrivingSQL returns the last statement that the unread input has or binds. Other bytes may follow it.
func (s *session) arrivingSQL() (sql []byte) {
	end := []byte{0}
	for rest, whole := s.in.Buffered(), true; whole && len(rest) > wire.HeaderLen; _, _, rest, whole = wire.Cut(rest) {
		body := rest[wire.HeaderLen:]
		switch _, second, _ := bytes.Cut(body, end); rest[0] {
		case wire.MsgQuery:
			sql = body
		case wire.MsgParse:
			sql = second
		case wire.MsgBind:
			name, _, _ := bytes.Cut(second, end)
			if st := s.statements.Get(name); st != nil && sql == nil {
				sql = st.SQL
			}
		}
	}
	return sql
}
