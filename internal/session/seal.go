package session

import (
	"pgcarpool/internal/pg/wire"
	"pgcarpool/internal/session/classify"
	"pgcarpool/internal/upstream/backend"
)

// A request may go on past its COMMIT, and leave its backend with no room for a barrier or a look at the catalog.
// A seal makes that commit durable by itself.

var sealName = []byte(newName())

// The server runs a held cursor's query within the commit, behind any deferred trigger.
var sealSQL = `DECLARE "` + string(sealName) + `" NO SCROLL CURSOR WITH HOLD FOR SELECT WHERE ` + backend.DurableCondition

// mayWaitSQL has a row if the role may run backend.EmitSQL, and no cursor of the client's can lower the level behind the seal's.
const mayWaitSQL = `SELECT WHERE ` + backend.MayEmitSQL + ` AND NOT pg_catalog.pg_is_in_recovery()
AND NOT EXISTS (SELECT FROM pg_catalog.pg_cursor() WHERE is_holdable)`

// seal must come between a raise and its COMMIT, and unseal behind that.
func (s *session) seal() error {
	l, own := s.link, op{hidden: true, raises: true}
	if s.widen(); l.open&vouched != 0 || l.reach.Effects.Has(classify.Skips|classify.Relaxes) || l.reach.Unreadable() {
		l.answer = answer{}
		l.runAs(mayWaitSQL, op{hidden: true, raises: true, tells: true})
		if err := s.catchUp(); err != nil || s.skipping {
			return err
		}
		if l.waits = len(l.answer.rows) > 0 && l.doubtsOf(l.open, &l.reach) != 0; l.waits { // a commit waits only if it has written to the log
			for _, sql := range []string{"SAVEPOINT pgcarpool", backend.EmitSQL, "ROLLBACK TO pgcarpool"} {
				l.runAs(sql, own)
			}
		}
		l.answer = answer{}
	}
	l.runAs(sealSQL, own)
	l.sealed = true
	return nil
}

// unseal queues the end of a seal's cursor, if there is one.
func (l *link) unseal() {
	if l.sealed {
		l.close(wire.KindPortal, sealName, op{hidden: true, unseals: true})
		l.sealed = false
	}
}
