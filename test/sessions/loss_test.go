package sessions

import (
	"bytes"
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// Each backend is terminated once its client's statement has completed, just before a query of the proxy's own.
func TestSessionOutlivesABackendThatHeldNothingOfItsOwn(t *testing.T) {
	for name, c := range map[string]struct {
		before, statement string
		typ               byte
		text              string // in the proxy's message
		check, want       string
	}{
		"the check behind a statement":   {"SET work_mem = 5000", "SELECT 3", 'B', "pgcarpool_", "SHOW work_mem", "5000kB"},
		"the scrub after a saving":       {"SELECT 3", "SET work_mem = 5000", 'P', "RESET ALL", "SHOW work_mem", "5000kB"},
		"the look-up after DDL":          {"SELECT 3", "ALTER TABLE keyless ADD n int; TABLE keyless", 'B', fmt.Sprintf("%x", "keyless"), "SELECT count(n) FROM keyless", "0"},
		"the return of a lent statement": {"PREPARE p AS SELECT 4", "EXECUTE p", 'P', "DEALLOCATE ALL", "EXECUTE p", "4"},
	} {
		t.Run(name, func(t *testing.T) {
			eachRelayedStage(t, func(t *testing.T, s *stage, r *faultlink.Relay) {
				client := s.proxied.Dial(t)
				client.MustQuery(t, c.before)
				client.MustQuery(t, ";") // answered once the backend is back
				var victim atomic.Pointer[faultlink.Link]
				var held, answered atomic.Bool
				terminated, release := context.WithCancel(t.Context())
				defer release()
				r.SetRule(func(m faultlink.Message) faultlink.Action {
					if m.Is(faultlink.ToServer, 'Q') && string(m.Body) == c.statement+"\x00" && victim.CompareAndSwap(nil, m.Link) {
						return faultlink.Action{Stall: time.Nanosecond} // so that it is sent by itself
					}
					if victim.Load() != nil && m.Is(faultlink.ToServer, c.typ) && bytes.Contains(m.Body, []byte(c.text)) { // a look-up may use another backend
						held.Store(true)
						<-terminated.Done()
					}
					if m.Link == victim.Load() && m.Is(faultlink.ToClient, 'Z') {
						answered.Store(true)
					}
					return faultlink.Action{}
				})
				harness.Must(t, client.Send(harness.Query(c.statement)))
				harness.Eventually(t, "the proxy's own message", held.Load)
				harness.Eventually(t, "the statement's end", answered.Load)
				s.behind.Exec(t, fmt.Sprintf("SELECT pg_terminate_backend(%d, 10000)", victim.Load().PID()))
				release()
				expectEnding(t, client.Receive(), "", "I")
				expectValues(t, client, c.check, c.want)
			})
		})
	}
}

// A driver whose preparing has failed prepares again, under the same name.
func TestBackendLostWhilePreparingLeavesNoNameTaken(t *testing.T) {
	for _, reply := range []byte("1tTZ") {
		t.Run(string(reply), func(t *testing.T) {
			eachRelayedStage(t, func(t *testing.T, s *stage, r *faultlink.Relay) {
				const sql = "SELECT 4711"
				prepare := harness.Step{&pgproto3.Parse{Name: "p", Query: sql}, &pgproto3.Describe{ObjectType: 'S', Name: "p"}, &pgproto3.Sync{}}
				client := s.proxied.Dial(t)
				var victim atomic.Pointer[faultlink.Link]
				rule, hit := faultlink.Once(func(m faultlink.Message) bool {
					if m.Is(faultlink.ToServer, 'P') && bytes.Contains(m.Body, []byte(sql)) {
						victim.Store(m.Link)
					}
					return m.Link == victim.Load() && m.Is(faultlink.ToClient, reply)
				}, faultlink.Action{Send: faultlink.Nothing, Then: faultlink.Cut})
				r.SetRule(rule)
				if first := client.Do(prepare); len(hit) == 0 || !first.Failed() {
					t.Fatalf("the preparing was not cut:\n%v", first)
				}
				if again := client.Do(prepare); again.Code() != "" {
					t.Errorf("want it prepared, or the session ended:\n%v", again)
				}
			})
		})
	}
}

func TestBackendLostBeforeAFlushedDescribeLeavesNoNameTaken(t *testing.T) {
	eachRelayedStage(t, func(t *testing.T, s *stage, r *faultlink.Relay) {
		client := s.proxied.Dial(t)
		rule, hit := faultlink.Once(func(m faultlink.Message) bool {
			return m.Is(faultlink.ToClient, 'T') && bytes.HasPrefix(m.Body[2:], []byte("flushed"))
		}, faultlink.Action{Send: faultlink.Nothing, Then: faultlink.Cut})
		r.SetRule(rule)
		if first := client.Do(parseMessages(t, "P p SELECT 1 AS flushed | Ds p | H | S")); len(hit) == 0 || !first.Failed() {
			t.Fatalf("the preparing was not cut:\n%v", first)
		}
		if again := client.Do(parseMessages(t, "P p SELECT 1 AS flushed | S")); again.Code() != "" {
			t.Errorf("want it prepared, or the session ended:\n%v", again)
		}
	})
}
