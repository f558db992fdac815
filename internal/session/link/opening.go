package link

import (
	"time"

	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
	"github.com/pgcarpool/pgcarpool/internal/session/prepared"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
)

// A block's first statement can be undone by rolling the block back and opening it again. That needs no savepoint, which would show
// in the rows that the statement writes. See journal/cheaper-lease.md.

// Opening is a BEGIN that the client has bound to the unnamed portal, while nothing has followed it. Mostly the node answers a BEGIN instead.
type Opening string

// reopenFor bounds how far opening a block again may move its now(), beyond the time of the statement that is undone.
const reopenFor = plain.Moment(100 * time.Millisecond)

// NoteBind takes a statement that has been admitted, ahead of its Bind.
func (l *Link) NoteBind(st *prepared.Statement, portal []byte) {
	if verb := st.Summary.Only(); (verb == classify.Begin || verb == classify.Start) && len(portal) == 0 && len(st.Declared) == 0 && !l.Bound && l.Txn.Idle() {
		l.Work.Opening = Opening(st.SQL)
	}
}

// Reopener returns what queues the opening of the client's block, or nil unless that is all that the block holds.
func (l *Link) Reopener() func() {
	switch begin := l.Work.Opening; {
	case !l.InBlock() || l.Bound && begin == "" || l.Work.Mixed || l.holder.Env.Lent || plain.Now()-l.Check.Began() > reopenFor:
		return nil
	case begin != "":
		return func() { l.RunIn(nil, string(begin), relay.Asked()) }
	}
	return func() { l.QueueBegin(relay.Asked()) }
}
