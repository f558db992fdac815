package merging

import (
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// expectSharedCommit checks, by the rows' own transaction IDs, that t was filled in batches.
func (s *stage) expectSharedCommit(rows int) {
	s.t.Helper()
	stored, commits := s.tables.count(s.t, "SELECT count(*) FROM t"), s.tables.count(s.t, "SELECT count(DISTINCT xmin::text) FROM t")
	if stored != rows {
		s.t.Errorf("%d rows are stored, want %d", stored, rows)
	} else if commits >= rows {
		m := s.metrics()
		s.t.Errorf("%d rows took %d commits, want fewer; %d merged and %d were replayed", rows, commits, m.Inserts("merged"), m.Inserts("replayed"))
	}
}

// whileGathering runs the clients, and keeps their first rows waiting until all have come.
func (s *stage) whileGathering(clients int, run func(*sync.WaitGroup)) {
	s.t.Helper()
	var running sync.WaitGroup
	defer running.Wait()
	defer s.paused()()
	run(&running)
	harness.Eventually(s.t, "a row from each client", func() bool { return s.metrics().Parked() >= clients })
}

func TestPsql(t *testing.T) {
	t.Parallel()
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		s := newStage(t, pg, []string{"CREATE TABLE t (k int CHECK (k > 0), v text)"}, fewBackends...)
		psql := func(target harness.Target, k int) string {
			cmd := exec.CommandContext(t.Context(), pg.Install.Path("psql"), "--no-psqlrc", "--set", "VERBOSITY=verbose", target.URL())
			cmd.Stdin = strings.NewReader(fmt.Sprintf(`INSERT INTO t VALUES (%d, E'a\tb') RETURNING *; INSERT INTO t VALUES (-1, 'x');
				INSERT INTO t VALUES ('x'); SELECT count(*) FROM t WHERE k = %[1]d;`, k))
			out, err := cmd.CombinedOutput()
			return fmt.Sprint(string(out), err)
		}
		got := make([]string, 4)
		psql(s.proxied(), len(got)+1) // rows that wait for a plan are not yet in one queue, and may leave one at a time
		s.tables.restore(t)
		s.whileGathering(len(got), func(running *sync.WaitGroup) {
			for i := range got {
				running.Go(func() { got[i] = psql(s.proxied(), i+1) })
			}
		})
		s.expectSharedCommit(len(got))
		s.tables.restore(t)
		for i := range got {
			if want := psql(s.direct, i+1); got[i] != want {
				t.Errorf("psql printed:\n%s\nbut directly:\n%s", got[i], want)
			}
		}
	})
}

func TestPgbench(t *testing.T) {
	t.Parallel()
	// The SELECT divides by zero, which ends pgbench, unless the ID names the client's own row.
	const script = `\set v random(1, 1000000000)
		INSERT INTO t (client, v) VALUES (:client_id, :v) RETURNING id \gset
		SELECT 1 / count(*) FROM t WHERE id = :id AND client = :client_id AND v = :v;`
	const clients, each = 8, 50
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		for _, mode := range []string{"simple", "extended", "prepared"} {
			t.Run(mode, func(t *testing.T) {
				t.Parallel()
				testCase{schema: []string{"CREATE TABLE t (id bigserial PRIMARY KEY, client int, v int)"}}.play(t, pg, func(s *stage) {
					cmd := exec.CommandContext(t.Context(), pg.Install.Path("pgbench"), "--no-vacuum", "--file", "-", "--protocol", mode,
						"--client", fmt.Sprint(clients), "--jobs", fmt.Sprint(clients), "--transactions", fmt.Sprint(each), s.proxied().URL())
					cmd.Stdin = strings.NewReader(script)
					if out, err := cmd.CombinedOutput(); err != nil {
						t.Fatalf("pgbench: %v\n%s", err, out)
					}
					s.expectOnlyMerged(clients * each)
					s.expectSharedCommit(clients * each)
				})
			})
		}
	})
}

func TestPgx(t *testing.T) {
	t.Parallel()
	const clients, each = 8, 30
	for _, mode := range []string{"cache_statement", "cache_describe", "describe_exec", "exec", "simple_protocol"} {
		t.Run(mode, func(t *testing.T) {
			eachStage(t, []string{"CREATE TABLE t (id bigserial, k int UNIQUE, b bytea, tags text[], at timestamptz DEFAULT now())"}, func(t *testing.T, s *stage) {
				var running sync.WaitGroup
				for client := range clients {
					conn := s.proxied().With("default_query_exec_mode", mode).Pgx(t)
					running.Go(func() {
						for k := range each {
							if err := insertWithPgx(t, conn, client*each+k); err != nil {
								t.Error(err)
							}
						}
					})
				}
				running.Wait()
				s.expectOnlyMerged(clients * each)
				s.expectSharedCommit(clients * each)
			}, fewBackends...) // or flushes could time out on each other as they extend the table
		})
	}
}

// insertWithPgx inserts a row, reads it back as it was returned, and sends every tenth again.
func insertWithPgx(t *testing.T, conn *pgx.Conn, k int) error {
	const insert = "INSERT INTO t (k, b, tags) VALUES ($1, $2, $3) RETURNING id, at::text"
	args := []any{k, []byte{0, byte(k)}, []string{"a b", fmt.Sprint(k)}}
	var id, found int64
	var at string
	if err := conn.QueryRow(t.Context(), insert, args...).Scan(&id, &at); err != nil {
		return err
	}
	const read = "SELECT id FROM t WHERE k = $1 AND b = $2 AND tags = $3 AND at::text = $4"
	if err := conn.QueryRow(t.Context(), read, append(args, at)...).Scan(&found); err != nil || found != id {
		return errors.Join(fmt.Errorf("row %d was given the ID %d but has %d", k, id, found), err)
	}
	if k%10 != 0 {
		return nil
	}
	_, err := conn.Exec(t.Context(), insert, args...)
	if duplicate, ok := errors.AsType[*pgconn.PgError](err); !ok || duplicate.Detail != fmt.Sprintf("Key (k)=(%d) already exists.", k) {
		return errors.Join(fmt.Errorf("row %d did not get its own duplicate-key error", k), err)
	}
	return nil
}
