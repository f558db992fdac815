package flight

import "github.com/pgcarpool/pgcarpool/internal/session/classify"

// Stage is how far the session has got with its client's request.
type Stage uint8

const (
	BetweenMessages Stage = iota
	AtMessage             // one has been taken, and is being forwarded
	AtSync                // and that is the Sync
)

// Commit says when the statements may commit.
type Commit uint8

const (
	CommitsNothing Commit = iota
	CommitsAtEnd          // of the request, which has been queued
	CommitsEarly          // before that end
)

// Block is what the statements do to the transaction block, if none fails.
type Block uint8

const (
	BlockUntouched Block = iota
	BlockOpened
	BlockClosed // one way or the other
	BlockReopened
	BlockChained // and nothing has run in the new one
)

// Opens reports whether they leave a block open that they have begun.
func (b Block) Opens() bool { return b == BlockOpened || b >= BlockReopened }

// Closes reports whether they end one.
func (b Block) Closes() bool { return b >= BlockClosed }

// Touch follows a message that may leave a portal, a lock or a snapshot in the block.
func (b *Block) Touch() { *b = min(*b, BlockReopened) }

// after follows one more text. A nil summary is of one that leaves the block as it is.
func (b Block) after(text *classify.Summary) Block {
	closes, opens := text != nil && text.Has(classify.Commit, classify.Rollback), text != nil && text.Opens
	switch {
	case text != nil && text.Chains():
		return BlockChained
	case opens && (closes || b.Closes()):
		return BlockReopened
	case opens:
		return BlockOpened
	case closes:
		return BlockClosed
	}
	return min(b, BlockReopened)
}

// Stop says whether the client has been given an error for one of the statements.
type Stop uint8

const (
	Unstopped Stop = iota
	Stopped
	StoppedInBlock // which has failed with it
	Thwarted       // the same, by a message of the proxy's own just ahead of a COMMIT
)

// FailsBlock reports whether a transaction block has failed with the error.
func (s Stop) FailsBlock() bool { return s >= StoppedInBlock }

// Copy is what a COPY among the statements needs.
type Copy uint8

const (
	NoCopy     Copy = iota
	CopyInText      // the Query may ask for data
	CopySynced      // a Sync has come during one that had failed already
)

// Lone says whether a request is a lone insert, whose replies are held back until its outcome is certain.
type Lone uint8

const (
	NothingExecuted Lone = iota
	LoneExecute          // so far
	LoneQuery            // the same, and the client sent it as a simple Query
	ConvertedRead        // it is a simple Query too, but no insert
	NotLone
)
