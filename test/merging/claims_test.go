package merging

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// Far from its server a flush has one round trip, and its statement makes the claims. A rival here holds the last one of each such statement
// until that flush has ended. Its row must wait for no lock in the flush, and still get the answer that its key deserves.
func TestRowThatLosesItsClaimInAStatementIsStoredOnce(t *testing.T) {
	eachStage(t, []string{"CREATE TABLE t (id bigserial PRIMARY KEY, k int UNIQUE, n int); INSERT INTO t (k) VALUES (0)"}, func(t *testing.T, s *stage) {
		relay, err := faultlink.Start(s.direct.Addr)
		harness.Must(t, err)
		t.Cleanup(relay.Close)
		var (
			mu     sync.Mutex
			rival  = s.direct.Dial(t)
			claims = map[string]bool{} // by link and statement
			held   = map[*faultlink.Link]int64{}
			lost   atomic.Int64
		)
		relay.SetRule(func(m faultlink.Message) faultlink.Action {
			mu.Lock()
			defer mu.Unlock()
			var bind pgproto3.Bind
			switch name, sql, _ := bytes.Cut(m.Body, []byte{0}); {
			case m.Is(faultlink.ToServer, 'P'):
				claims[fmt.Sprintf("%p %s", m.Link, name)] = bytes.Contains(sql, []byte("u.claim"))
			case m.Is(faultlink.ToServer, 'B') && bind.Decode(m.Body) == nil && claims[fmt.Sprintf("%p %s", m.Link, bind.PreparedStatement)] && held[m.Link] == 0:
				hashes := bind.Parameters[len(bind.Parameters)-1]
				held[m.Link] = int64(binary.BigEndian.Uint64(hashes[len(hashes)-8:]))
				rival.Do(harness.Query(fmt.Sprintf("SELECT pg_try_advisory_lock('%d'::int8)", held[m.Link])))
			case m.Is(faultlink.ToClient, 'Z') && held[m.Link] != 0:
				rival.Do(harness.Query(fmt.Sprintf("SELECT pg_advisory_unlock('%d'::int8)", held[m.Link])))
				delete(held, m.Link)
				lost.Add(1)
			}
			return faultlink.Action{}
		})
		s.proxy.Kill()
		s.proxy = harness.StartProxy(t, s.direct.Via(relay.Addr()).URL())
		relay.SetDelay(3 * time.Millisecond)

		row := func(n int) harness.Step {
			k := n
			if isBad(n) {
				k = 0
			}
			return harness.Extended("INSERT INTO t (k, n) VALUES ($1, $2) RETURNING id, k, n", int4(k), int4(n))
		}
		c := s.crowd(s.proxied(), 40)
		var told []string
		harness.Eventually(t, "statements to lose claims", func() bool {
			made := c.send(200, row)
			expectCodes(t, made, badGet("23505"))
			for _, e := range made {
				told = append(told, e.replies.Rows()...)
			}
			return lost.Load() >= 10
		})
		s.expectRows(told, "SELECT id, k, n FROM t WHERE k > 0")
	})
}
