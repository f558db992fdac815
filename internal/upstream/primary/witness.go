package primary

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// A node whose evidence covers all its hosts says so on the primary itself: the backend of its health checks holds a shared
// advisory lock, whose key is made of the list of hosts. That ends with the run, and with the node's trust in it, so it needs
// no expiry. The server tells whose it is, so it needs no signature. And a node with another list looks for another key.

const (
	testifySQL = "SELECT pg_catalog.pg_try_advisory_lock_shared(%s)"

	// witnessSQL leaves out a node that has stopped checking, since that would not notice a rival.
	witnessSQL = backend.Alike + `SELECT EXISTS (SELECT FROM pg_lock_status() l JOIN pg_stat_get_activity(NULL) a USING (pid)
WHERE l.locktype = 'advisory' AND l.granted AND (l.classid, l.objid, l.objsubid) = (%s, 2)
AND a.usesysid = to_regrole(quote_ident(SESSION_USER)) AND (a.state_change > now() - interval '3 seconds') IS NOT FALSE)`
)

// witnessKey returns two integers with a comma between them.
func witnessKey(hosts []string) string {
	sum := sha256.Sum256([]byte("pgcarpool witness\x00" + strings.Join(slices.Sorted(slices.Values(hosts)), "\x00")))
	return fmt.Sprintf("%d, %d", binary.BigEndian.Uint32(sum[:])>>1, binary.BigEndian.Uint32(sum[4:])>>1)
}

// ordered makes the list of a second lock, which says that the operator has named the run.
func ordered(hosts []string) []string { return append(slices.Clip(hosts), "USE") }

func (q *questions) findWitness(hosts []string) bool {
	return len(hosts) > 1 && slices.Equal(q.ask(fmt.Sprintf(witnessSQL, witnessKey(hosts)), 1), []string{"t"})
}

func (m Memory) mayTestify(hosts []string) bool {
	return len(hosts) > 1 && !m.Contested && !slices.ContainsFunc(hosts, func(address string) bool { return !slices.Contains(m.Covers, address) })
}

// testify is a health check's part. A lock for an earlier list stays, since what it says is still true.
func (u *Upstream) testify(ctx context.Context, c *backend.Conn) {
	hosts, m := u.Hosts(), u.Memory()
	if !m.mayTestify(hosts) {
		return
	}
	keys := []string{witnessKey(hosts)}
	if m.Ordered {
		keys = []string{witnessKey(ordered(hosts)), keys[0]}
	}
	if keys[0] == c.Witness {
		return
	}
	for _, key := range keys {
		if rows, _ := c.QueryIfAllowed(ctx, fmt.Sprintf(testifySQL, key)); len(rows) != 1 || rows[0][0] != "t" { // a lost backend fails the next check
			return
		}
	}
	c.Witness = keys[0]
}
