package pool

import (
	"context"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool/ledger"
	"github.com/pgcarpool/pgcarpool/internal/upstream/questions"
)

// QueryOften is QueryOwn for a cheap query, after which no earlier reload is left uncounted.
func (p *Pool) QueryOften(ctx context.Context, sql string, args ...string) ([][]string, error) {
	return p.line.Ask(ctx, sql, args...)
}

// Trip returns the least round trip to the primary, or zero.
func (p *Pool) Trip() time.Duration { return p.line.Trip() }

func (p *Pool) newLine() *questions.Line {
	return questions.NewLine(questions.Server{
		Alone:    p.queryStampAlone,
		Patience: func() (context.Context, context.CancelFunc) { return context.WithTimeout(p.ctx, p.connectTimeout()) },
		Lease: func() (*backend.Conn, func(time.Time), func(), error) {
			lease, err := p.acquireOwn(p.ctx, Request{stamps: true})
			if err != nil {
				return nil, nil, nil, err
			}
			return lease.Conn, lease.noteStamp, lease.Release, nil
		},
	})
}

func (l *Lease) noteStamp(asked time.Time) {
	l.change(func(s *ledger.Slot) {
		if !s.IsHearer() {
			l.pool.reloads.NoteBad()
		}
		l.pool.step(ledger.Stamped{Group: s.Group(), At: asked})
	})
}

func (p *Pool) queryStampAlone(ctx context.Context, sql string, args ...string) (rows [][]string, err error) {
	var lease *Lease
	acquire := func() (_ *Lease, err error) {
		lease, err = p.acquireOwn(ctx, Request{stamps: true})
		return lease, err
	}
	err = p.lookUp(ctx, acquire, uncancelled(func(ctx context.Context, conn *backend.Conn) error {
		asked := time.Now()
		if rows, err = conn.QueryPrepared(ctx, sql, args...); err == nil {
			lease.noteStamp(asked)
		}
		return err
	}))
	return rows, err
}
