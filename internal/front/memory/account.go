package memory

import (
	"container/list"
	"errors"
	"net"
	"sync/atomic"
)

// Mode says what Hold does about a message for which there may be no room.
type Mode uint8

// The modes.
const (
	// Wait is the usual mode.
	Wait Mode = iota
	// Refuse makes Hold give ErrRefused, for a goroutine that must not block.
	Refuse
	// Overdraw is for a client that holds a backend, since those who hold the
	// memory may be waiting for that backend or its locks. Such clients have a share
	// of their own, and go past its limit when its holders do not finish soon.
	Overdraw
)

// ErrRefused is Hold's answer in the mode Refuse. The call may be repeated.
var ErrRefused = errors.New("a large message cannot be read now")

// Account is one client's part in a Budget.
type Account struct {
	budget *Budget
	key    Tenant
	conn   net.Conn
	mode   func() Mode
	target func() string
	abort  func()

	holding   atomic.Bool
	transfers atomic.Int32 // reads and writes under way, while holding
	moved     atomic.Int64 // their bytes, since strikes was last reset

	// Guarded by budget.mu.
	share       *share  // nil unless it holds or waits
	tenant      *tenant // in share
	held, wants int
	turn        chan struct{} // closed to end a wait
	lane        *lane
	inLane      *list.Element
	table       table
	strikes     int
	checks      int // that have found it holding
	closed      bool
}

// Open returns the account of a client. Hold calls mode and target, on its own goroutine and only for a large message.
// target names the table that this writes. abort must end the client, and not block.
func (b *Budget) Open(tenant Tenant, conn net.Conn, mode func() Mode, target func() string, abort func()) *Account {
	return &Account{budget: b, key: tenant, conn: conn, mode: mode, target: target, abort: abort}
}

// Hold raises the bytes that the client holds to n, or frees them all if n is 0.
// One goroutine at a time may call it. After Close it gives net.ErrClosed.
func (a *Account) Hold(n int) error { return a.HoldUnless(nil, n) }

// HoldUnless is Hold for a request that fails unsent once cancelled is closed. It then waits for no backend or lock, and
// so gets its room as in the mode Overdraw.
func (a *Account) HoldUnless(cancelled <-chan struct{}, n int) error {
	if n == 0 {
		a.release(false)
		return nil
	}
	mode := a.mode()
	if mode == Refuse {
		return ErrRefused
	}
	turn := a.ask(n, mode, a.target())
	if turn != nil && mode == Wait {
		select {
		case <-turn:
		case <-cancelled:
			a.release(false)
			turn = a.ask(n, Overdraw, a.target())
		}
	}
	if turn != nil {
		<-turn
	}
	a.budget.mu.Lock()
	defer a.budget.mu.Unlock()
	if a.closed {
		return net.ErrClosed
	}
	return nil
}

// Hurry lets a waiting message take the bypass although its table is stuck. Its request must then not wait for a lock.
func (a *Account) Hurry() {
	a.budget.mu.Lock()
	defer a.budget.mu.Unlock()
	if s := a.share; a.lane != nil {
		s.unline(a)
		s.line(a, true)
		s.serve(a.route(true))
	}
}

// ask returns what to wait for, if anything.
func (a *Account) ask(n int, mode Mode, target string) <-chan struct{} {
	b := a.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	if a.closed {
		return nil
	}
	if a.share == nil {
		a.table = table{a.key.Database, target}
		b.shareFor(n, mode).join(a)
	}
	if a.wants = n; mode == Overdraw && a.held > 0 {
		a.share.resize(a, n)
		return nil
	}
	a.share.enqueue(a)
	a.share.serve(a.route(false))
	b.watchStalls()
	return a.turn
}

// Close frees what the client holds, and ends its wait. Any goroutine may call it, more than once.
func (a *Account) Close() { a.release(true) }

func (a *Account) release(closing bool) {
	a.budget.mu.Lock()
	defer a.budget.mu.Unlock()
	a.closed = a.closed || closing
	if a.share != nil {
		a.share.remove(a)
	}
}

// Read reads from the client.
func (a *Account) Read(p []byte) (int, error) {
	if !a.holding.Load() {
		return a.conn.Read(p)
	}
	return a.transfer(a.conn.Read, p)
}

// Write writes to the client.
func (a *Account) Write(p []byte) (written int, err error) {
	if !a.holding.Load() {
		return a.conn.Write(p)
	}
	for written < len(p) && err == nil { // in pieces, so that a steady reader shows progress
		var n int
		n, err = a.transfer(a.conn.Write, p[written:min(written+minProgress, len(p))])
		written += n
	}
	return written, err
}

func (a *Account) transfer(move func([]byte) (int, error), p []byte) (int, error) {
	a.transfers.Add(1)
	defer a.transfers.Add(-1)
	n, err := move(p)
	a.moved.Add(int64(n))
	return n, err
}
