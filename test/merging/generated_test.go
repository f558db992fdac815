package merging

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the seed of TestGenerated's first schema")
	schemas   = flag.Uint64("schemas", 60, "how many schemas TestGenerated makes up, each from the next seed")
)

const roundsPerSchema = 6

// tally is what a run of generated rounds has exercised.
type tally struct {
	sync.Mutex
	rounds, shared, inserts, stores, merged, replayed int
	codes                                             map[string]int
}

func (y *tally) add(r *round) {
	y.Lock()
	defer y.Unlock()
	y.rounds++
	y.inserts += len(r.inserts)
	y.stores += r.stores()
	y.merged += r.counted.Inserts("merged")
	y.replayed += r.counted.Inserts("replayed")
	if r.biggest > 1 {
		y.shared++
	}
	for _, replies := range r.replies {
		if code := replies.Code(); code != "" {
			y.codes[code]++
		}
	}
}

func TestGenerated(t *testing.T) { eachSeed(t, runSeed) }

func eachSeed(t *testing.T, run func(*testing.T, *harness.Postgres, uint64, *tally)) {
	t.Parallel()
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		y := &tally{codes: map[string]int{}}
		t.Cleanup(func() {
			t.Logf("%d rounds, %d with a shared commit; %d inserts, %d stored, %d merged, %d replayed; errors %v",
				y.rounds, y.shared, y.inserts, y.stores, y.merged, y.replayed, y.codes)
			if y.rounds >= 100 && (y.merged < y.stores*2/3 || y.shared < y.rounds/5) {
				t.Error("too little was merged for the run to prove much")
			}
		})
		for seed := *firstSeed; seed < *firstSeed+*schemas; seed++ {
			t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
				t.Parallel()
				run(t, pg, seed, y)
			})
		}
	})
}

func runSeed(t *testing.T, pg *harness.Postgres, seed uint64, y *tally) {
	g := &generator{Rand: rand.New(rand.NewPCG(seed, 0))}
	schema := g.schema()
	var story []string
	defer func() {
		if t.Failed() {
			t.Logf("repeat with -seed %d -schemas 1; the schema:\n%s\nits rows:\n%s", seed, strings.Join(schema, ";\n"), indent(story))
		}
	}()
	s := newStage(t, pg, append([]string{paletteSchema}, schema...), fewBackends...)
	for round := range roundsPerSchema {
		inserts := g.inserts()
		// An insert with a conflict target that races with its duplicate can fail on a
		// second unique index, directly too, though in no serial order. So such inserts
		// go together only if none of them will run beside the batch.
		racy := g.indexes > 1 && strings.Contains(fmt.Sprint(inserts), "ON CONFLICT (")
		r := s.compare(inserts, !racy)
		y.add(r)
		if !racy || r.counted.Inserts("merged") == len(inserts) {
			y.add(s.compare(inserts, true)) // now the proxy knows the shape and its bad rows
		}
		if round%3 == 1 { // later rounds meet these rows in the table
			for _, in := range inserts {
				s.alone(in)
			}
			s.tables.save(t)
			story = s.tables.dump(t)
		}
	}
}
