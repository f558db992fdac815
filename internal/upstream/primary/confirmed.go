package primary

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// Progress is the commits that a successor must have. The node has its own from their replies, and others' from the health checks.
type Progress struct {
	Seen      Commit   // the latest that a check has found
	Confirmed Commit   // the latest of those that somebody may rely on; see takeReading
	Replied   []Commit // the latest of which the node's clients were told
	Awaited   Commit   `json:",omitzero"` // a bound on those among them that have waited for a standby, and have no ID; see Report.Escapes
	Alive     time.Time
	Current   time.Time `json:",omitzero"` // with Config.Standby, when that was last known to have all commits
}

// missing returns a commit that a server lacks.
func (p Progress) missing(r Report) (_ Commit, lacks bool) {
	if i := slices.IndexFunc(p.Replied, r.lacks); i >= 0 {
		return p.Replied[i], true
	}
	if r.Escapes && r.lacks(p.Awaited) {
		return p.Awaited, true
	}
	return p.Confirmed, r.lacks(p.Confirmed)
}

// giveUp forgets the commits that a new primary lacks.
func (p *Progress) giveUp(next Report) {
	p.Replied = slices.DeleteFunc(slices.Clone(p.Replied), next.lacks)
	for _, c := range []*Commit{&p.Seen, &p.Confirmed, &p.Awaited} {
		if next.lacks(*c) {
			*c = Commit{}
		}
	}
}

const mostFlushes = 32

// replies has the latest writes that clients were told of. It is safe for concurrent use, and takes no lock.
type replies struct {
	flushes [2 * mostFlushes]atomic.Pointer[backend.Bookmark] // by their IDs, since flushes commit in any order; then the Unlogged
	lease   atomic.Pointer[leaseReply]

	dispensable atomic.Pointer[backend.Bookmark]
}

type leaseReply struct {
	backend.Bookmark
	at Moment
}

// NoteWrite takes the bookmark of a commit that may have stored rows, before its client is told. One without a position may lie anywhere.
func (u *Upstream) NoteWrite(b backend.Bookmark) {
	if b.XID == 0 {
		u.noteLease(b)
		return
	}
	slot := &u.replies.flushes[b.XID%mostFlushes]
	if b.Unlogged {
		slot = &u.replies.flushes[mostFlushes+b.XID%mostFlushes]
	}
	if last := slot.Load(); last == nil || last.XID < b.XID || last.Generation < b.Generation {
		slot.Store(new(b))
	}
}

func (u *Upstream) noteLease(b backend.Bookmark) {
	next := &leaseReply{b, u.Now()}
	next.LSN = cmp.Or(b.LSN, anywhere)
	for {
		last := u.replies.lease.Load()
		if last != nil && last.at == next.at && last.Generation == b.Generation && last.LSN >= next.LSN || u.replies.lease.CompareAndSwap(last, next) {
			return
		}
	}
}

const anywhere = math.MaxUint64

// NoteDispensable takes the xmin of an open transaction that a successor need not have, since the node would write it again.
func (u *Upstream) NoteDispensable(c *backend.Conn, xmin string) {
	xid, _ := strconv.ParseUint(xmin, 10, 32)
	u.replies.dispensable.Store(&backend.Bookmark{Generation: c.Generation, XID: xid})
}

func (u *Upstream) isDispensable(xid uint64) bool {
	b := u.replies.dispensable.Load()
	return b != nil && b.Generation == u.Generation() && uint32(b.XID) == uint32(xid)
}

// gatherReplies brings the memory up to date. It needs u.mu.
// A lease's position includes others' commits that are on their way, so it counts only until a check has found the commit itself.
func (u *Upstream) gatherReplies() {
	h, timeline := &u.history, u.history.of.Timeline
	var all []Commit
	for i := range u.replies.flushes {
		if b := u.replies.flushes[i].Load(); b != nil && b.Generation == u.Generation() && (!b.Unlogged || !h.awaits) { // an Unlogged one may have waited for no standby
			all = append(all, Commit{Position: Position{Timeline: timeline}, After: b.LSN, Horizon: b.XID + 1})
		}
	}
	var awaited Commit
	switch r := u.replies.lease.Load(); {
	case r == nil, r.Generation != u.Generation(), r.at < h.looked:
	case r.LSN == anywhere && len(u.Hosts()) == 1: // no bookmark is read where no other host could have it
	case h.awaits:
		awaited.Position = Position{timeline, r.LSN}
	default:
		all = append(all, Commit{Position: Position{timeline, r.LSN}})
	}
	if all != nil || awaited != (Commit{}) || h.looked != 0 { // or those of the run or process before still count
		u.memory.Replied, u.memory.Awaited = all, awaited
	}
}
