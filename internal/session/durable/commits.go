// Package durable knows what a backend may have committed, and whether a success must wait for the node's barrier.
// It has no socket, lock or clock.
//
// No success leaves before its commit is durable. A backend logs in with a durable level, which proved work cannot lower.
// Any other commit waits for the barrier, and so does one that may have skipped a row, whose own commit may not have waited.
// Commits follows the replies, and Risk weighs them against what the statements may have done.
package durable

import (
	"bytes"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// deeds is what the replies have shown of some transactions.
type deeds uint8

const (
	touched  deeds = 1 << iota // a message that may have stored something. By itself it vouches for no row that it has met
	ran                        // a statement that may
	storedNo                   // an INSERT or a MERGE, whose tag has no rows
	foundNo                    // an UPDATE or a DELETE that could have merged, likewise
	stored                     // a write whose tag has rows
	declared                   // a cursor, which may run within the commit
	twoPhase                   // a command that needs the log, whatever was proved or has committed
)

// Commits follows those of one backend. Its zero value has had none.
type Commits struct {
	Interrupted bool // a commit has stopped waiting for its standby, or a barrier has failed

	open      deeds // since the last commit, rollback or error
	shaken    deeds // those before a rollback or error, which only a savepoint can have kept
	split     deeds // those that a statement may have committed by itself, which no rollback undoes
	committed deeds // and not yet been shown to be durable

	temporary bool // the client has temporary objects, whose definitions no proof sees
	detached  bool
	onlyRead  bool // the server has shown, behind the last statement, that no table is locked for writing
	mergeable bool // one of the statements is not known never to merge, so its counts are promised what a flush's are
}

// Admit takes a statement that is about to be sent, and says whether its client has temporary objects.
func (c *Commits) Admit(temporary, mergeable bool) {
	c.temporary, c.mergeable, c.onlyRead = temporary, c.mergeable || mergeable, false
}

// Mergeable reports whether an admitted statement was.
func (c *Commits) Mergeable() bool { return c.mergeable }

// Message is what a reply answers.
type Message struct {
	Splits   bool // it is one statement outside a block, where a procedure and some DDL commit by themselves
	Controls bool // it only begins or ends a transaction
	Commits  bool // it is a COMMIT or a PREPARE TRANSACTION
}

// NoteReply takes any reply for the client but an error. Even a Parse, a Bind or a Describe can run code.
func (c *Commits) NoteReply(to Message, typ byte, body []byte) {
	switch typ {
	case wire.MsgCloseComplete:
	case wire.MsgCommandComplete:
		if tag := bytes.TrimSuffix(body, []byte{0}); to.Splits && to.Commits && string(tag) == "ROLLBACK" {
			c.noteCommit() // which is what PREPARE TRANSACTION does outside a block
		} else {
			c.noteTag(tag, to.Splits)
		}
	case wire.MsgPortalSuspended, wire.MsgFunctionCallResponse:
		c.open |= ran
	default:
		if !to.Controls {
			c.Touch()
		}
	}
}

// Touch takes a message that may store something, though no reply shows that.
func (c *Commits) Touch() { c.open |= touched }

// noteTag takes that of a client's statement that has succeeded.
func (c *Commits) noteTag(tag []byte, splits bool) {
	switch string(tag) {
	case "ALTER SYSTEM": // it runs alone and writes only a file. It is how a wait for a lost standby is ended
		return
	case "BEGIN", "START TRANSACTION":
		return
	case "ROLLBACK":
		c.NoteRollback()
		return
	case "PREPARE TRANSACTION", "COMMIT PREPARED", "ROLLBACK PREPARED":
		c.open, c.detached = c.open|twoPhase, true
		fallthrough
	case "COMMIT":
		c.noteCommit()
		return
	case "INSERT 0 0", "MERGE 0":
		c.open |= storedNo
	case "UPDATE 0", "DELETE 0":
		if c.mergeable {
			c.open |= foundNo
		}
	}
	switch verb, _, _ := bytes.Cut(tag, []byte{' '}); string(verb) {
	case "SAVEPOINT", "RELEASE", "SET", "RESET", "SHOW", "PREPARE", "DEALLOCATE", "DISCARD", "CLOSE", "LOCK",
		"LISTEN", "UNLISTEN", "NOTIFY", "LOAD", "CHECKPOINT":
		c.open |= touched
	case "VACUUM", "ANALYZE":
		if c.open |= touched; splits {
			c.split |= c.open
		}
	case "INSERT", "UPDATE", "DELETE", "MERGE":
		if c.open |= ran; !bytes.HasSuffix(tag, []byte(" 0")) {
			c.open |= stored
		}
	case "SELECT", "EXPLAIN", "FETCH", "MOVE", "COPY":
		c.open |= ran
	case "DECLARE":
		c.open |= ran | declared
	default: // CALL, DO and DDL
		if c.open |= ran; splits {
			c.split |= c.open
		}
	}
}

func (c *Commits) noteCommit() {
	c.committed |= c.open | c.shaken | c.split
	c.open, c.shaken, c.split = 0, 0, 0
}

// NoteRollback takes one, or an error.
func (c *Commits) NoteRollback() { c.open, c.shaken = 0, c.shaken|c.open }

// NoteFailedCall follows the error of code that may have committed first.
func (c *Commits) NoteFailedCall() { c.split |= c.shaken | touched }

// NoteReady takes the end of a request, and whether that leaves no transaction open.
func (c *Commits) NoteReady(idle bool) {
	if c.committed, c.split = c.committed|c.split, 0; idle {
		c.shaken = 0 // a block with savepoints commits only by a COMMIT
		c.noteCommit()
	}
}

// NoteLocks takes a look at the transaction's locks behind its last statement. onlyReads is called only if they can tell.
func (c *Commits) NoteLocks(onlyReads func() bool) {
	c.onlyRead = c.split == 0 && c.open&declared == 0 && onlyReads()
}

// NoteSecured says that all that has been committed is durable.
func (c *Commits) NoteSecured() { c.committed, c.Interrupted = 0, false }

// Any reports whether something has been committed that is yet to be secured.
func (c *Commits) Any() bool { return c.committed != 0 }

// MayHaveStored reports whether such a commit may have rows, given whether its statements could store any.
func (c *Commits) MayHaveStored(could bool) bool {
	return c.committed&stored != 0 || could && c.committed&ran != 0
}

// MayHaveAny is Any, but also counts what a statement may have committed by itself.
func (c *Commits) MayHaveAny() bool { return c.committed|c.split != 0 }

// Detached reports whether a transaction may have been prepared, which puts what it has made out of sight.
func (c *Commits) Detached() bool { return c.detached }
