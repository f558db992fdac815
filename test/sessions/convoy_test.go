package sessions

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// allRide has a node merge each read that it can, however few its clients are.
const allRide = "--convoy-from=0"

// reads counts those with an outcome: merged or replayed.
func (s *stage) reads(t *testing.T, outcome string) int {
	return s.gauge(t, "pgcarpool_reads_total", `outcome="`+outcome+`"`)
}

// TestConvoyScripts plays scripts in which "* " marks a read that must be answered by a convoy, and "- " one that must not.
func TestConvoyScripts(t *testing.T) {
	t.Parallel()
	for _, sc := range readScripts(t, "testdata/convoys/reads.txt") {
		for _, protocol := range sc.protocols() {
			t.Run(sc.title+"/"+protocol, func(t *testing.T) {
				eachRidingStage(t, nil, func(t *testing.T, s *stage) {
					p := player{s, map[string]pair{}, protocol == "extended"}
					for _, l := range sc.lines {
						var rides, passes bool
						l.text, rides = strings.CutPrefix(l.text, "* ")
						l.text, passes = strings.CutPrefix(l.text, "- ")
						before := s.reads(t, "merged")
						if p.do(t, l); passes && s.reads(t, "merged") > before {
							t.Errorf("%v: it was merged", l)
						} else if rides && s.reads(t, "merged") == before {
							t.Errorf("%v: it was not merged", l)
						}
					}
				})
			})
		}
	}
}

const items = "CREATE TABLE item (id int PRIMARY KEY, v text); INSERT INTO item SELECT g, 'old' FROM generate_series(1, 300) g"

func eachRidingStage(t *testing.T, args []string, test func(t *testing.T, s *stage)) {
	eachQuietStage(t, append(args, allRide), func(t *testing.T, s *stage) {
		for _, db := range []harness.Target{s.direct, s.behind} {
			db.Exec(t, items)
		}
		test(t, s)
	})
}

// Good reads share convoys with bad, wide and noisy ones, and each client gets what it would alone.
func TestReadsInBadCompany(t *testing.T) {
	eachRidingStage(t, nil, func(t *testing.T, s *stage) {
		const byKey = "SELECT v, id FROM item WHERE id = $1"
		steps := []harness.Step{
			harness.Extended(byKey, "x"), harness.Extended("SELECT 1 / (id - 2) FROM item WHERE id = $1", 2),
			harness.Extended("SELECT id FROM item WHERE id < $1 ORDER BY id", 290), harness.Extended("SELECT repeat(v, 30000) FROM item WHERE id = $1", 1),
			harness.Extended("SELECT warn(v) FROM item WHERE id = $1", 1), harness.Extended("SELECT stateless(id) FROM item WHERE id = $1", 1),
		}
		for id := range 12 {
			steps = append(steps, harness.Extended(byKey, id), harness.Query(fmt.Sprint("SELECT id FROM item WHERE id = ", id)))
		}
		const rounds = 40
		direct := s.direct.Dial(t)
		var clients sync.WaitGroup
		for _, step := range steps {
			want, c := direct.Do(step), s.proxied.Dial(t)
			clients.Go(func() {
				for i := 0; i < rounds && !t.Failed(); i++ {
					s.same(t, step, want, c.Do(step))
				}
			})
		}
		clients.Wait()
		if merged, convoys := s.reads(t, "merged"), s.gauge(t, "pgcarpool_convoy_reads_count"); merged <= convoys {
			t.Errorf("%d reads were merged, in %d convoys", merged, convoys)
		}
	})
}

// A read that never ends, or waits for a lock, goes on alone. Others are answered meanwhile, and its client can cancel it.
func TestStuckReadHoldsUpNoOther(t *testing.T) {
	for name, sql := range map[string]string{
		"slow":    "SELECT count(*) FROM item a, item b, item c, item d, item e WHERE a.id <= $1",
		"blocked": "SELECT count(*) FROM keyless WHERE v = $1",
	} {
		t.Run(name, func(t *testing.T) {
			eachRidingStage(t, []string{"--convoy-timeout=50ms"}, func(t *testing.T, s *stage) {
				stuck, other := s.proxied.Dial(t), s.proxied.Dial(t)
				stuck.Do(harness.Extended(sql, 0))
				s.behind.Dial(t).MustQuery(t, "BEGIN; LOCK keyless")
				harness.Must(t, stuck.Send(harness.Extended(sql, 300)))
				harness.Eventually(t, "it to go on alone, and another to be merged", func() bool {
					before := s.reads(t, "merged")
					expectValues(t, other, "SELECT v FROM item WHERE id = 1", "old")
					return s.reads(t, "merged") > before && s.reads(t, "replayed") > 0
				})
				awaitBusy(t, s, "count(*) FROM")
				harness.Must(t, stuck.Cancel(s.proxy.Addr))
				if replies := stuck.Receive(); replies.Code() != canceled {
					t.Errorf("got:\n%v", replies)
				}
			})
		})
	}
}

// awaitBusy waits until a statement with some text has run for longer than a convoy would let it.
func awaitBusy(t *testing.T, s *stage, text string) {
	watcher := s.behind.Dial(t)
	harness.Eventually(t, text+" to run", func() bool {
		return watcher.MustQuery(t, `SELECT FROM pg_stat_activity WHERE datname = current_database() AND pid <> pg_backend_pid()
			AND state = 'active' AND strpos(query, '`+text+`') > 0 AND query_start < now() - interval '200 ms'`) != nil
	})
}

// TestScriptsWithMergedReads plays each script once more, on one server and in one protocol, with every read merged that can be.
func TestScriptsWithMergedReads(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob("testdata/*.txt")
	harness.Must(t, err)
	installs := harness.Installs(t)
	for _, path := range paths {
		for i, sc := range readScripts(t, path) {
			reads := func(l line) bool { return strings.Contains(l.text, "SELECT") && strings.Contains(l.text, "FROM") }
			if sc.undisturbed || sc.before != 0 || !slices.ContainsFunc(sc.lines, reads) {
				continue
			}
			t.Run(strings.TrimSuffix(filepath.Base(path), ".txt")+"/"+sc.title, func(t *testing.T) {
				t.Parallel()
				s := busyStage(t, harness.Shared(t, installs[i/2%len(installs)]), allRide)
				if play(t, s, sc.lines, i%2 == 1 && len(sc.protocols()) == 2); s.reads(t, "merged")+s.reads(t, "replayed") == 0 {
					t.Error("no read has joined a convoy")
				}
			})
		}
	}
}

// Texts that never come again ride too, each with a Parse of its own, unless a literal changes what they may do.
func TestReadsWithEverNewLiteralsRide(t *testing.T) {
	eachRidingStage(t, nil, func(t *testing.T, s *stage) {
		p := s.connect(t, func(db harness.Target) harness.Target { return db.With("app.known", "yes") })
		play := func(i int, setting string) (merged int) {
			sql, before := fmt.Sprintf("SELECT id + %d, current_setting('%s') FROM item ORDER BY id OFFSET %[1]d LIMIT 2 /* %[1]d */", i, setting), s.reads(t, "merged")
			for _, step := range []harness.Step{harness.Query(sql), harness.Extended(sql)} {
				s.same(t, step, p.direct.Do(step), p.proxied.Do(step))
			}
			return s.reads(t, "merged") - before
		}
		for i := range 30 {
			if merged := play(i, "app.known"); merged != 2 {
				t.Fatalf("%d of round %d were merged", merged, i)
			}
		}
		if play(30, "transaction_read_only") != 0 {
			t.Error("a read of its transaction's mode was merged")
		}
	})
}
