package primary

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// Progress is the commits that a successor must have. The node has its own from their replies, and others' from the health checks.
type Progress struct {
	Seen      Commit   // the latest that a check has found
	Confirmed Commit   // the latest of those that somebody may rely on; see vouchFor
	Replied   []Commit // the latest of which the node's clients were told
	Alive     time.Time
}

// missing returns a commit that a server lacks.
func (p Progress) missing(r Report) (_ Commit, lacks bool) {
	if i := slices.IndexFunc(p.Replied, r.lacks); i >= 0 {
		return p.Replied[i], true
	}
	return p.Confirmed, r.lacks(p.Confirmed)
}

// vouchFor takes a commit that a check has seen, and that has not merely skipped the wait for a synchronous standby, as those of autovacuum do.
// So no standby is named, or one has the commit, or the node has confirmed a write since the check before.
func (p *Progress) vouchFor(c Commit) {
	if c.Horizon != 0 && !p.Confirmed.reaches(c.Position) || c == p.Seen {
		p.Confirmed = c
	}
}

// vouchBy takes a look at another host, and the memory with the progress from before that.
func (p *Progress) vouchBy(m Memory, other Report) {
	if other.State == Standby && m.hasAllSeen(other) {
		p.vouchFor(m.Seen)
	}
}

// giveUp forgets the commits that a new primary lacks.
func (p *Progress) giveUp(next Report) {
	p.Replied = slices.DeleteFunc(slices.Clone(p.Replied), next.lacks)
	for _, c := range []*Commit{&p.Seen, &p.Confirmed} {
		if next.lacks(*c) {
			*c = Commit{}
		}
	}
}

// replies has the latest writes that clients were told of. It is safe for concurrent use, and takes no lock.
type replies struct {
	flushes [32]atomic.Pointer[backend.Bookmark] // by their IDs, since flushes commit in any order
	lease   atomic.Pointer[leaseReply]
}

type leaseReply struct {
	backend.Bookmark
	at Moment
}

// NoteWrite takes the bookmark of a commit that has stored rows, before its client is told.
func (u *Upstream) NoteWrite(b backend.Bookmark) {
	if b.Unlogged { // it may have waited for no standby
		return
	} else if b.XID == 0 {
		u.replies.lease.Store(&leaseReply{b, u.Now()})
		return
	}
	slot := &u.replies.flushes[b.XID%uint64(len(u.replies.flushes))]
	if last := slot.Load(); last == nil || last.XID < b.XID || last.Generation < b.Generation {
		slot.Store(new(b))
	}
}

// leaseSince returns the last write of a lease on the primary, if it has come since a check began. It needs u.mu.
func (u *Upstream) leaseSince(check Moment) *leaseReply {
	if r := u.replies.lease.Load(); r != nil && r.Generation == u.Generation() && r.at >= check {
		return r
	}
	return nil
}

// gatherReplies brings the memory up to date. It needs u.mu.
// A lease's position includes others' commits that are on their way, so it counts only where none waits, and until a check has found the commit itself.
func (u *Upstream) gatherReplies() {
	h, timeline := &u.history, u.history.of.Timeline
	var all []Commit
	for i := range u.replies.flushes {
		if b := u.replies.flushes[i].Load(); b != nil && b.Generation == u.Generation() {
			all = append(all, Commit{Position: Position{Timeline: timeline}, After: b.LSN, Horizon: b.XID + 1})
		}
	}
	if r := u.leaseSince(h.looked); r != nil && !h.awaits {
		all = append(all, Commit{Position: Position{timeline, r.LSN}})
	}
	if all != nil || h.looked != 0 { // or those of the run or process before still count
		u.memory.Replied = all
	}
}
