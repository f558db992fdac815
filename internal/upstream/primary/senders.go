package primary

import (
	"context"
	"slices"
	"strconv"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// Without special rights, only a replication slot tells who streams from whom: the primary shows which of its WAL senders
// has it, and a standby shows its primary_slot_name. A name would not do, since a standby's copy inherits that.

const sendersSQL = `SELECT s.slot_name, s.restart_lsn OPERATOR(pg_catalog.-) '0/0',
ARRAY(SELECT pid FROM pg_catalog.pg_stat_get_wal_senders()), pg_catalog.current_setting('synchronous_standby_names')
FROM (SELECT) one LEFT JOIN pg_catalog.pg_get_replication_slots() s ON s.active AND s.datoid IS NULL`

// takersSQL takes synchronous_standby_names. It returns the senders that may feed a standby or be waited for: the slot of each, and whether it may be waited for.
const takersSQL = `SELECT s.slot_name, named FROM pg_catalog.pg_stat_get_wal_senders() w JOIN pg_catalog.pg_stat_get_activity(NULL) a USING (pid)
LEFT JOIN pg_catalog.pg_get_replication_slots() s ON pg_catalog.int4eq(s.active_pid, pid) AND s.datoid IS NULL,
LATERAL (SELECT pg_catalog.textlike($1, '%*%') OR pg_catalog.int4gt(pg_catalog.strpos(pg_catalog.lower($1), pg_catalog.lower(pg_catalog.replace(a.application_name, '"', '""'))), 0)) is_ (named)
WHERE named OR a.datid IS NULL`

// sender is one of the primary's replication connections that has a slot.
type sender struct {
	slot    string
	flushed uint64 // how much of the log its standby had
}

// senders is what a check has seen of them.
type senders struct {
	all  []sender
	pids string // of those without a slot too

	names   string   // synchronous_standby_names
	takers  int      // how many may feed a standby, or be waited for
	awaited []string // the slot of each that may be waited for, or ""
}

// readSenders returns none if the server does not tell. Only a lost backend is an error.
func readSenders(ctx context.Context, c *backend.Conn, last senders) (s senders, _ error) {
	rows, err := c.QueryIfAllowed(ctx, sendersSQL)
	for _, row := range rows {
		if s.pids, s.names = row[2], row[3]; row[0] != "" {
			flushed, _ := strconv.ParseUint(row[1], 10, 64)
			s.all = append(s.all, sender{row[0], flushed})
		}
	}
	if s.names == "" {
		return s, unlessRefused(err)
	} else if s.pids == last.pids && s.names == last.names && len(s.all) == len(last.all) && last.takers > 0 {
		s.takers, s.awaited = last.takers, last.awaited
		return s, nil
	}
	rows, err = c.QueryIfAllowed(ctx, takersSQL, s.names)
	for _, row := range rows {
		if s.takers++; row[1] == "t" {
			s.awaited = append(s.awaited, row[0])
		}
	}
	return s, unlessRefused(err)
}

func unlessRefused(err error) error {
	if _, refused := wire.Refusal(err); refused {
		return nil
	}
	return err
}

// mayEscape reports whether a commit may have waited only for standbys that do not answer. It takes the reports of all hosts.
func (s senders) mayEscape(m Memory, reports []Report) bool {
	others := slices.DeleteFunc(slices.Clone(reports), m.isAtPrimary)
	if len(s.awaited) == 0 || slices.Contains(s.awaited, "") { // only their number tells, which a cascade can make match
		return s.takers > len(others) || slices.ContainsFunc(others, func(r Report) bool { return !r.answers() })
	}
	silent := slices.DeleteFunc(slices.Clone(s.awaited), func(slot string) bool {
		return slices.ContainsFunc(others, func(r Report) bool { return r.answers() && m.slotOf(r) == slot })
	})
	return len(silent) >= backend.Quorum(s.names)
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
