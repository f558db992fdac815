package session

import (
	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// target guesses from its start which table a large request writes. That only decides whom it waits behind for memory.
func (s *session) target() string {
	const head = 4 << 10
	sql := s.in.Ahead().LastSQL(func(name []byte) []byte {
		if st := s.statements.Get(name); st != nil {
			return st.SQL
		}
		return nil
	})
	_, name := sqltext.TargetOf(sql[:min(len(sql), head)], s.env.Dialect)
	if name.Name == "" {
		return s.client.Login.User
	}
	if name.Schema == "" {
		name.Schema, _ = s.env.Settings.Get(settings.SearchPath)
	}
	return name.String()
}
