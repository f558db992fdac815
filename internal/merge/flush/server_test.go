package flush

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/merge/catalog"
	"github.com/pgcarpool/pgcarpool/internal/merge/plan"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/primary"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// newRow returns a backend, and a row of the table t that runs sql.
func newRow(t *testing.T, db harness.Target, sql string) (*Backend, *Row) {
	upstream, err := primary.NewUpstream(backend.DefaultConfig(db.URL()), slog.New(slog.DiscardHandler))
	harness.Must(t, err)
	conn, err := upstream.Dial(t.Context(), upstream.Own(), backend.General)
	harness.Must(t, err)
	t.Cleanup(conn.Quit)
	b, name := On(conn, Patience{Other: time.Hour, Lock: 25 * time.Millisecond, Statement: 800 * time.Millisecond}), sqltext.Name{Name: "t"}
	facts, err := catalog.ReadTable(b.Query, name)
	harness.Must(t, err)
	facts.Recoveries = b.Recoveries()
	shape := &Shape{
		Table: NewTable(Identity{Name: name}, facts, 0), Plan: &plan.Plan{Table: facts}, short: true,
		lock: Statement{SQL: "INSERT INTO t DEFAULT VALUES"}, ample: Statement{SQL: "SELECT"}, currvals: Statement{SQL: "SELECT"},
	}
	return b, &Row{Form: &Form{Shape: shape}, Own: Original{SQL: []byte(sql), Bind: new(wire.Bind)}}
}

// A locked catalog holds the barrier up. The cancel stands in for the statement_timeout that a stall brings about, whose error has the same code.
func TestCancelledBarrierRunsAgain(t *testing.T) {
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		db := pg.NewDatabase(t, "CREATE TABLE t ()")
		b, row := newRow(t, db, "")
		row.Fate = Skipped
		holder, ended := db.Dial(t), make(chan error, 1)
		holder.MustQuery(t, "BEGIN; LOCK pg_language")
		go func() { ended <- b.vouch(row) }()
		waits := map[string]bool{}
		harness.Eventually(t, "the barrier to wait again, or to end", func() bool {
			for _, began := range holder.MustQuery(t, fmt.Sprintf("SELECT waitstart FROM pg_locks WHERE pid = %d AND waitstart IS NOT NULL", b.conn.PID)) {
				if len(waits) == 0 {
					holder.MustQuery(t, fmt.Sprintf("SELECT pg_cancel_backend(%d)", b.conn.PID))
				}
				waits[began] = true
			}
			return len(waits) > 1 || len(ended) > 0
		})
		holder.MustQuery(t, "COMMIT")
		harness.Must(t, <-ended)
	})
}
