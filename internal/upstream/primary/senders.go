package primary

import (
	"context"
	"slices"
	"strconv"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// Without special rights, only a replication slot tells who streams from whom: the primary shows which of its WAL senders
// has it, and a standby shows its primary_slot_name. A name would not do, since a standby's copy inherits that.

const sendersSQL = `SELECT s.slot_name, s.restart_lsn OPERATOR(pg_catalog.-) '0/0',
ARRAY(SELECT pid FROM pg_catalog.pg_stat_get_wal_senders())
FROM (SELECT) one LEFT JOIN pg_catalog.pg_get_replication_slots() s ON s.active AND s.datoid IS NULL`

// sender is one of the primary's replication connections that has a slot.
type sender struct {
	slot    string
	flushed uint64 // how much of the log its standby had
}

// senders is what a check has seen of them.
type senders struct {
	all  []sender
	pids string // of those without a slot too
}

// readSenders returns none if the server does not tell. A lost backend fails the next check.
func readSenders(ctx context.Context, c *backend.Conn) (s senders) {
	rows, _ := c.QueryIfAllowed(ctx, sendersSQL)
	for _, row := range rows {
		if s.pids = row[2]; row[0] != "" {
			flushed, _ := strconv.ParseUint(row[1], 10, 64)
			s.all = append(s.all, sender{row[0], flushed})
		}
	}
	return s
}

// feed reports whether a server with a slot's name, and the log up to lsn, is the standby of one of them.
func (s senders) feed(slot string, lsn uint64) bool {
	return slices.ContainsFunc(s.all, func(one sender) bool { return one.slot == slot && one.flushed <= lsn })
}

// reach returns the most of the log that any of them has, listed or not. Only a slot shows that.
func (s senders) reach() (lsn uint64, known bool) {
	known = s.pids != "" && len(splitIDs(strings.Trim(s.pids, "{}"))) == len(s.all)
	for _, one := range s.all {
		lsn, known = max(lsn, one.flushed), known && one.flushed != 0
	}
	return lsn, known
}
