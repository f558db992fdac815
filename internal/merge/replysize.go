package merge

import "sync/atomic"

// replySize is how long a form's last result was, with its notices. A batch is cut by that too, since a flush holds all its results until it has committed.
type replySize struct {
	kilobytes atomic.Int32
	loud      atomic.Bool   // the notices alone were huge, or all replies of a unit or flush
	held      atomic.Int64  // see holdReplies
	loudRows  atomic.Uint32 // that have come since
}

func (s *replySize) bytes() int { return int(s.kilobytes.Load()) << 10 }

// note writes nothing while the results stay small.
func (s *replySize) note(reply, notices []byte) {
	if now := int32((len(reply) + len(notices)) >> 10); now != s.kilobytes.Load() {
		s.kilobytes.Store(now)
		s.loud.Store(len(notices) > hugeRow)
	}
}

// noteHuge takes replies that are too large to hold.
func (s *replySize) noteHuge() {
	s.kilobytes.Store(hugeRow >> 10)
	s.loud.Store(true)
}

// streams reports whether the next row should run alone, where its replies are not held. Now and then one merges, and is measured.
func (s *replySize) streams() bool {
	const measureEvery = 64
	return s.loud.Load() && s.loudRows.Add(1)%measureEvery != 0
}

// hasGrown reports whether its form's replies have become huge since a row parked.
func (r *row) hasGrown() bool { return r.reply.loud.Load() && !r.measures }

// MaxHeldReplies is how many bytes of one form's huge results of units may wait for their clients to read them. Beyond that, its units stream theirs.
// While all forms together have over maxAllHeld, each may have half as much.
const MaxHeldReplies, maxAllHeld = 8 << 20, 32 << 20

// So few units over maxUnitReplies fit a batch that they always do. Copying their results would outrun the collector.
const maxUnitReplies = 256 << 10

// holdReplies counts a committed unit's results until Answered, if they are huge.
func (r *row) holdReplies() {
	var size int64
	for _, m := range r.unit.list {
		size += int64(len(m.row.Reply))
	}
	if size > hugeRow {
		r.held, r.heldFor = size, r.reply
		r.reply.held.Add(size)
		r.waiter.engine.held.Add(size)
		r.noteBacklog()
	}
}

func (r *row) noteBacklog() {
	if r.held == 0 {
		return
	}
	own, all := r.heldFor.held.Load(), r.waiter.engine.held.Load()
	if r.held > maxUnitReplies || own > MaxHeldReplies || all > maxAllHeld && own > MaxHeldReplies/2 {
		r.reply.noteHuge()
	}
}

// maxPatientReplies is how much all patient flushes together may hold until Answered, beyond what any flush may.
const maxPatientReplies = 32 << 20

func (c *Client) takeRoom(bytes int) bool {
	if c.engine.patientHeld.Add(int64(bytes)) > maxPatientReplies {
		c.engine.patientHeld.Add(-int64(bytes))
		return false
	}
	c.room += int64(bytes)
	return true
}

func (c *Client) returnRoom() {
	if c.room > 0 {
		c.engine.patientHeld.Add(-c.room)
		c.room = 0
	}
}

// Answered says that the session has passed on the last Result.
func (c *Client) Answered() {
	c.returnRoom()
	if c.row.held > 0 {
		c.engine.held.Add(-c.row.held)
		c.row.heldFor.held.Add(-c.row.held)
		c.row.held, c.row.heldFor = 0, nil
	}
}
