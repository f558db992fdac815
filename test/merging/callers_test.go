package merging

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// TestDriversMergeCallsAndLookups sends both through libpq and pgx, in each of their protocol modes.
func TestDriversMergeCallsAndLookups(t *testing.T) {
	const clients, each = 4, 10
	schema := `CREATE TABLE t (id bigserial PRIMARY KEY, client int); CREATE TABLE clients (k int PRIMARY KEY); INSERT INTO clients SELECT generate_series(0, 9);
		CREATE FUNCTION append(int) RETURNS bigint LANGUAGE sql AS 'INSERT INTO t (client) VALUES ($1) RETURNING id'`
	eachStage(t, []string{schema}, func(t *testing.T, s *stage) {
		for _, sql := range []string{"SELECT append($1) AS id", "INSERT INTO t (client) SELECT k FROM clients WHERE k = $1 RETURNING id"} {
			s.crowd(s.proxied(), 1).warm(func(int) harness.Step { return harness.Extended(sql, 0) })
			expectMerged := func(mode string, run func()) {
				before := s.metrics()
				if run(); s.metrics().Since(before).Inserts("merged") != clients*each {
					t.Errorf("%s, %s: only %d merged", sql, mode, s.metrics().Since(before).Inserts("merged"))
				}
			}
			for _, mode := range []string{"simple", "extended", "prepared"} {
				cmd := exec.CommandContext(t.Context(), harness.Newest(t).Install.Path("pgbench"), "--no-vacuum", "--file", "-", "--protocol", mode,
					"--client", fmt.Sprint(clients), "--jobs", fmt.Sprint(clients), "--transactions", fmt.Sprint(each), s.proxied().URL())
				cmd.Stdin = strings.NewReader(strings.ReplaceAll(sql, "$1", ":client_id") + "\\gset\nSELECT 1 / count(*) FROM t WHERE id = :id AND client = :client_id;\n")
				expectMerged(mode, func() {
					if out, err := cmd.CombinedOutput(); err != nil {
						t.Errorf("pgbench: %v\n%s", err, out)
					}
				})
			}
			for _, mode := range []string{"cache_statement", "cache_describe", "describe_exec", "exec", "simple_protocol"} {
				expectMerged(mode, func() {
					var running sync.WaitGroup
					defer running.Wait()
					for client := range clients {
						conn := s.proxied().With("default_query_exec_mode", mode).Pgx(t)
						running.Go(func() {
							for range each {
								var id, owner int
								if err := conn.QueryRow(t.Context(), sql, client).Scan(&id); err != nil {
									t.Error(err)
								} else if err := conn.QueryRow(t.Context(), "SELECT client FROM t WHERE id = $1", id).Scan(&owner); err != nil || owner != client {
									t.Errorf("client %d got the ID of client %d's row (%v)", client, owner, err)
								}
							}
						})
					}
				})
			}
		}
	}, slices.Concat(fewBackends, harness.OutwaitLocks)...)
}
