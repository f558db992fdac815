package flush

import (
	"cmp"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

const (
	// inlineWrite is the most that is written before reading if the server may
	// answer meanwhile. It fits in a socket's buffer, so neither side can block.
	inlineWrite = 16 << 10
	// keepBuffer is the largest buffer that a backend keeps between flushes.
	keepBuffer = 1 << 20
)

// run sends what has been queued, which ends in a Sync, and returns how each transaction ended.
// Giving up would make them uncertain, so it waits for as long as the backend's patience says.
func (p *program) run() []ending {
	length := len(p.out)
	p.backend.commits = true
	if sent, err := p.exchange(p.backend.patience.Commit); err != nil {
		p.abort(p.backend.lose(err), sent == length)
	}
	return p.ended
}

// Rows that have not been sent cannot be withdrawn from a flight either, so a stalled server may hold them only this long.
const beforeRows = 5 * time.Second

// patience returns how long an exchange that stores nothing may take.
func (p *program) patience() time.Duration {
	if len(p.tables) > 0 {
		return min(p.backend.patience.Other, beforeRows)
	}
	return p.backend.patience.Other
}

// runHarmless is run for one transaction that stores nothing. It returns the failure, if there is one.
func (p *program) runHarmless() *failure {
	p.sync()
	if _, err := p.exchange(p.patience()); err != nil {
		return &failure{err: p.backend.lose(err)}
	}
	if end := p.ended[0]; end.uncertain != nil {
		return &failure{err: end.uncertain}
	}
	return p.ended[0].failure
}

// pause sends what has been queued and reads its replies. The transaction stays open unless that fails.
func (p *program) pause(patience time.Duration) *failure {
	p.out = wire.AppendEmpty(p.out, wire.MsgFlush)
	if _, err := p.exchange(patience); err != nil {
		return cmp.Or(p.current.failure, &failure{err: p.backend.lose(err)}) // the server's own word, as on a timeout, comes first
	}
	if p.current.failure != nil {
		return p.runHarmless()
	}
	return nil
}

// exchange writes p.out, and reads until every step is answered. sent is how much of it was written.
func (p *program) exchange(patience time.Duration) (sent int, err error) {
	defer func() {
		if err != nil {
			p.noteUnanswered()
		}
	}()
	conn, out := p.backend.conn, p.out
	if p.out = out[:0]; cap(out) > keepBuffer {
		p.out = nil
	}
	if err := p.backend.limit(patience); err != nil {
		return 0, err
	}
	if len(out) <= inlineWrite || p.answersLate() {
		if sent, err = conn.Send(out); err != nil {
			return sent, err
		}
		return sent, p.receive()
	}
	written := make(chan int, 1)
	go func() {
		n, _ := conn.Send(out) // a failure ends the reading too
		written <- n
	}()
	if err = p.receive(); err != nil {
		conn.Close() // so that the write ends
	}
	return <-written, err
}

// answersLate reports whether nothing that could have a large answer comes before the last step that carries rows.
func (p *program) answersLate() bool {
	if len(p.ahead) > 0 {
		return false
	}
	answering := false
	for i := p.next; i < len(p.steps); i++ {
		if s := &p.steps[i]; s.parses == nil && (s.role == forRows || s.role == forGuard) {
			if answering {
				return false
			}
			answering = s.encoding != Copy
		}
	}
	return len(p.steps)-p.next < 64
}

func (p *program) receive() error {
	for ; len(p.ahead) > 0; p.ahead = p.ahead[1:] {
		if err := p.ahead[0].receive(p.backend); err != nil {
			return err
		}
	}
	for p.next < len(p.steps) {
		if dropped, err := p.dropsReply(); err != nil {
			return err
		} else if dropped {
			continue
		}
		typ, body, err := p.backend.conn.Next()
		if err == nil {
			err = p.handle(typ, body)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
