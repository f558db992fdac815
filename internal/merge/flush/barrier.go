package flush

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/barrier"
)

func (e ending) committed() bool { return e.failure == nil && e.uncertain == nil }

// vouch follows a commit. A skipped row's success says that another row is stored, whose own commit may not have waited
// for the disk or the standby. If no row was logged with it, this commit has waited for nothing either.
func (b *Backend) vouch(rows ...*Row) error {
	logged := func(r *Row) bool { return r.Fate == Stored && !r.table().facts.Unlogged }
	skipped := func(r *Row) bool {
		code := r.Form.Shape.Plan.Code
		return r.Fate == Skipped || code != nil && code.Skips
	}
	if slices.ContainsFunc(rows, logged) || !slices.ContainsFunc(rows, skipped) {
		return nil
	}
	return b.awaitDurable()
}

// awaitDurable returns once all commits so far are durable, as far as the backend's own would be.
func (b *Backend) awaitDurable() error {
	ticket := barrier.TicketFor(b.conn) // the backend answers after this, so its commit was in the same run of the server
	for began := time.Now(); ; {
		err := backend.Barrier(func(sql string) error {
			_, err := b.conn.Script(context.Background(), sql) // under the commit's deadline
			return err
		})
		if e, refused := wire.Refusal(err); refused && e.Class() == "42" && b.Barrier != nil {
			err = b.Barrier.Secure(context.Background(), b.conn, barrier.Doubt{Ticket: ticket, Applies: b.conn.Applies(b.conn.Settings()), Spared: func() bool { return false }})
		}
		switch {
		case err == nil:
			return nil
		// The backend's short timeouts are meant for flushes. A barrier holds no key, and may run any number of times.
		case endsWait(err), b.Barrier != nil && b.Barrier.Outlasts(err, b.conn, began):
		default:
			return b.lose(fmt.Errorf("an earlier commit may not be durable: %w", err))
		}
	}
}

// outlastCancels follows a commit, for which any cancel is too late. If one has ended the wait for a standby, it waits again.
func (b *Backend) outlastCancels(end ending) ending {
	if b.patient != nil {
		b.patient.StopCancels()
	}
	if errors.Is(end.uncertain, errUnreplicated) && !b.lost {
		end.uncertain = b.awaitDurable()
	}
	return end
}
