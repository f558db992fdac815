package login

import (
	"context"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool/ledger"
)

// A backend keeps the list of those schemas on its path that its role may use. Before PostgreSQL 17 it does not make that anew
// when the role's groups change, so it would serve a client that has logged in since with the old list.

const renewPathSQL = "SELECT pg_catalog.set_config('search_path', pg_catalog.current_setting('search_path'), true)"

// regroup takes a change of the role's groups that came before a time. Open backends stay, since connected clients may depend on them.
func (a *Account) regroup(before time.Time) {
	a.changes++ // so that a return to the former groups gets a trial too
	a.spend(func(s *ledger.Slot) bool { return s.Conn() == nil && s.Dialled().Before(before) })
	a.doubtPaths()
}

func (a *Account) doubtPaths() {
	for _, s := range a.group.Slots() {
		if conn := s.Conn(); conn != nil && !conn.MayBeAtLeast(17) {
			conn.StalePath.Store(true)
		}
	}
}

// RenewPath has an idle backend make the list anew, if that is due. After an error it is closed.
func RenewPath(ctx context.Context, conn *backend.Conn) (err error) {
	if conn.StalePath.Load() && conn.StalePath.Swap(false) {
		conn.Lent = true
		if _, err = conn.Insist(ctx, renewPathSQL); err != nil {
			conn.Close()
		}
	}
	return err
}
