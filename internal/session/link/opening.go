package link

import (
	"bytes"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
	"github.com/pgcarpool/pgcarpool/internal/session/prepared"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
	"github.com/pgcarpool/pgcarpool/internal/session/residue"
	"github.com/pgcarpool/pgcarpool/internal/session/share"
)

// A block's first statement can be undone by rolling the block back and opening it again. That needs no savepoint, which would show
// in the rows that the statement writes. Ahead of it there may be local settings, such as a tenant's ID. See journal/cheaper-lease.md.

// opening is what has opened the client's block. Link.replay has its messages, but for a BEGIN that the node has answered.
type opening struct {
	whole  bool // nothing else has run
	begins bool // the client's own BEGIN is among them
	locals bool
}

const (
	// reopenFor bounds how far opening a block again may move its now(), beyond the time of the statement that is undone.
	reopenFor = plain.Moment(100 * time.Millisecond)
	maxReplay = relay.MaxAhead / 4
)

// OnlyOpened reports whether the transaction holds no work.
func (l *Link) OnlyOpened() bool { return !l.Bound || l.Work.opening.whole }

// EndOpening says that it may from now on.
func (l *Link) EndOpening() { l.Work.opening.whole = false }

// ExtendOpening takes a statement that has been admitted while the transaction was OnlyOpened. b is nil for a Query.
// runs says that it is sure to run to its end, or else to fail. verdict returns its proof.
func (l *Link) ExtendOpening(st *prepared.Statement, b *wire.Bind, runs bool, verdict func() *plain.Verdict) {
	o, verb := &l.Work.opening, st.Summary.Only()
	if !l.Bound {
		l.replay = l.replay[:0]
	}
	switch {
	case !l.Residue.HasPlans(): // so a savepoint serves any guard
		return
	case b != nil && (len(b.Portal) > 0 || sizeOf(b.Params) > maxReplay), len(l.replay)+len(st.SQL) > maxReplay:
		return
	case (verb == classify.Begin || verb == classify.Start) && !l.Bound && l.Txn.Idle():
		o.begins = true
	case runs && l.InBlock() && st.Summary.Count == 1 && !st.Summary.Writes && onlySetsLocally(st, verdict):
		o.locals = true
	default:
		return
	}
	again := wire.Bind{Statement: relay.OwnName}
	if b != nil {
		again.ParamFormats, again.Params = b.ParamFormats, b.Params
	}
	l.replay = wire.AppendParse(wire.AppendClose(l.replay, wire.KindStatement, relay.OwnName), relay.OwnName, st.SQL, st.Params())
	if l.replay, o.whole = wire.AppendExecute(again.Append(l.replay), "", 0), true; b == nil {
		l.replay = wire.AppendClose(l.replay, wire.KindPortal, "")
	}
}

func sizeOf(params [][]byte) (size int) {
	for _, p := range params {
		size += len(p)
	}
	return size
}

// onlySetsLocally reports whether a text does the same whenever it is read and run, and a rollback undoes all of that.
func onlySetsLocally(st *prepared.Statement, verdict func() *plain.Verdict) bool {
	if !st.Claim.OnlySets() || !sqltext.IsASCII(st.SQL) || bytes.ContainsRune(st.SQL, '\\') {
		return false
	}
	v := verdict()
	return v.Level == plain.Plain && len(v.Settings) == 0 && !v.Kinds.Has(plain.RunsCode) && !residue.SwitchesRole(&v.State) // a role may be revoked meanwhile
}

// Reopening says how the client's block can be opened again, if that is all that it holds.
func (l *Link) Reopening() share.Reopening {
	if !l.InBlock() || !l.OnlyOpened() || l.Work.Mixed || l.holder.Env.Lent || plain.Now()-l.Check.Began() > reopenFor {
		return share.Reopening{}
	}
	replay, o := l.replay, l.Work.opening
	if !l.Bound {
		replay = nil
	}
	return share.Reopening{MayFail: o.locals, Queue: func() {
		if !o.begins {
			l.QueueBegin(relay.Asked())
		}
		l.Send = append(l.Send, replay...)
		for typ, _, rest, whole := wire.Cut(replay); whole; typ, _, rest, whole = wire.Cut(rest) {
			l.Push(relay.Op{Kind: typ, Hidden: true, Asked: true})
		}
	}}
}
