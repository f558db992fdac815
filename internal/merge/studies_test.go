package merge

import (
	"bytes"
	"errors"
	"log/slog"
	"math"
	"strings"
	"testing"
	"time"
	"unique"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pgcarpool/pgcarpool/internal/merge/flush"
	"github.com/pgcarpool/pgcarpool/internal/merge/plan"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
	"github.com/pgcarpool/pgcarpool/internal/upstream/primary"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestPanicInAStudyRefusesOnlyThatForm(t *testing.T) {
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		db, quiet, reg := pg.NewDatabase(t), slog.New(slog.DiscardHandler), prometheus.NewRegistry()
		upstream, err := primary.NewUpstream(backend.DefaultConfig(pg.URL), quiet)
		harness.Must(t, err)
		p, err := pool.New(pool.DefaultConfig(), upstream, reg, quiet)
		harness.Must(t, err)
		t.Cleanup(p.Close)
		var log bytes.Buffer
		e, in := New(DefaultConfig(), p, reg, slog.New(slog.NewTextHandler(&log, nil))), scope{login: backend.Login{Database: db.Database, User: db.User}}
		t.Cleanup(e.Close)
		t.Cleanup(p.Join(in.login, new(pool.Told), func() {}))

		for range studiesAtOnce + 1 {
			err = e.studies.run(e, &template{key: templateKey{scope: unique.Make(in)}}, new(study), func(*flush.Backend) error { panic("a bug") })
			if _, refused := errors.AsType[*plan.Refusal](err); !refused {
				t.Fatalf("got %v, want a refusal", err)
			}
		}
		if n := strings.Count(log.String(), `place=plan panic="a bug"`); n != studiesAtOnce+1 {
			t.Errorf("%d panics were logged", n)
		}
		harness.Must(t, e.studies.run(e, &template{key: templateKey{scope: unique.Make(in)}}, new(study), func(b *flush.Backend) error {
			_, err := b.Evaluate("1")
			return err
		}))
	})
}

func TestFlushesYieldOnlyToACrowdOfStudiesThatMoves(t *testing.T) {
	var s studies
	const now = time.Minute
	s.planned.store(now)
	s.firsts.Store(3)
	few := s.mostFlights(now)
	s.firsts.Store(2000)
	if crowd, stuck := s.mostFlights(now), s.mostFlights(now+time.Second); crowd != 1 || few != math.MaxInt || stuck != math.MaxInt {
		t.Errorf("%d flights beside a crowd, %d beside a few, and %d beside one that is stuck", crowd, few, stuck)
	}
}
