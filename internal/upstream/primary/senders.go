package primary

import (
	"context"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// Without special rights, only a replication slot tells who streams from whom: the primary shows which of its WAL senders
// has it, and a standby shows its primary_slot_name. A name would not do, since a standby's copy inherits that.

const sendersSQL = `SELECT pg_catalog.current_setting('synchronous_standby_names'), w.pid,
(SELECT application_name FROM pg_catalog.pg_stat_get_activity(w.pid) WHERE w.pid IS NOT NULL), s.slot_name, s.restart_lsn OPERATOR(pg_catalog.-) '0/0'
FROM (SELECT) one LEFT JOIN pg_catalog.pg_stat_get_wal_senders() w ON true
LEFT JOIN pg_catalog.pg_get_replication_slots() s ON pg_catalog.int4eq(s.active_pid, w.pid) ORDER BY w.pid`

// sender is one of the primary's replication connections.
type sender struct {
	pid, name string
	slot      string // or ""
	flushed   uint64 // how much of the log its standby had, if it has a slot
}

// senders is what a check has seen of them.
type senders struct {
	setting string // synchronous_standby_names
	all     []sender
}

// readSenders returns none if the server does not tell. A lost backend fails the next check.
func readSenders(ctx context.Context, c *backend.Conn) (s senders) {
	rows, _ := c.QueryIfAllowed(ctx, sendersSQL)
	for _, row := range rows {
		if s.setting = row[0]; row[1] != "" {
			flushed, _ := strconv.ParseUint(row[4], 10, 64)
			s.all = append(s.all, sender{row[1], row[2], row[3], flushed})
		}
	}
	return s
}

// feeds reports whether a server with a slot's name, and the log up to lsn, is the standby of one of the senders.
func feeds(senders []sender, slot string, lsn uint64) bool {
	return slot != "" && slices.ContainsFunc(senders, func(s sender) bool { return s.slot == slot && s.flushed <= lsn })
}

var (
	quorumPrefix = regexp.MustCompile(`(?i)^\s*(?:(?:any|first)\s+)?\d+\s*\(`)
	standbyName  = regexp.MustCompile(`"(?:[^"]|"")*"|[^\s,()"]+`)
)

func (s senders) names() []string {
	names := standbyName.FindAllString(quorumPrefix.ReplaceAllString(s.setting, ""), -1)
	for i, name := range names {
		if name[0] == '"' {
			names[i] = strings.ReplaceAll(name[1:len(name)-1], `""`, `"`)
		}
	}
	return names
}

// members returns the senders whose word may release a commit. There are none if a stranger could stand in, if only until the next check.
func (s senders) members() (members []sender) {
	for _, name := range s.names() {
		named := slices.DeleteFunc(slices.Clone(s.all), func(one sender) bool { return !strings.EqualFold(name, one.name) })
		if name == "*" || len(named) > 1 {
			return nil
		} else if len(named) == 1 && !slices.Contains(members, named[0]) {
			members = append(members, named[0])
		}
	}
	return members
}

// reliable returns the setting if a failover could rest on it, or else nil.
func (s senders) reliable() *string {
	if slices.ContainsFunc(s.members(), func(one sender) bool { return one.slot != "" }) {
		return &s.setting
	}
	return nil
}

// quorum says that each commit past a place in the log has waited for the standbys in a setting, while backend.Strays has a value.
type quorum struct {
	senders
	strays, past uint64
	owed         uint64 // see demand
	owedAt       time.Time
}

// follow takes what a check has read, in that order. Any change begins another quorum.
func (q quorum) follow(s senders, strays, flushed uint64) quorum {
	now := quorum{senders{s.setting, s.members()}, strays, flushed, q.owed, q.owedAt}
	if now.setting == q.setting && strays == q.strays && slices.EqualFunc(now.all, q.all, func(a, b sender) bool { return a.pid == b.pid }) {
		now.past = q.past
	}
	return now
}

// demand takes the log that a check has found behind the latest commit. A member must have that half a second later, since
// anybody's commit may have been seen without waiting for it. So one that stalls counts no longer, until it has caught up.
func (q *quorum) demand(lsn uint64, now time.Time) {
	if now.Sub(q.owedAt) >= CheckInterval*4/5 {
		q.past, q.owed, q.owedAt = max(q.past, q.owed), lsn, now
	}
}

// spare returns how many of the named standbys a commit may have missed.
func (q quorum) spare() int { return max(0, len(q.names())-backend.Quorum(q.setting)) }

// has reports whether the standby with a slot is a member, and has the log from when the quorum began, given how far its own goes.
func (q quorum) has(slot string, lsn uint64) bool { return q.past <= lsn && feeds(q.all, slot, lsn) }

// waitsFor reports whether every commit has reached such a one.
func (q quorum) waitsFor(slot string, lsn uint64) bool { return q.spare() == 0 && q.has(slot, lsn) }

// reading is how much of the log a member had, at the latest moment at which it had no more.
type reading struct {
	slot string
	lsn  uint64
	at   Moment
}

// coveredUntil returns a moment before which each commit has reached the member with a slot, or another that then had no more
// of the log than lsn. It is zero if there is none, and never if that member alone shows it.
func (q quorum) coveredUntil(slot string, lsn uint64, readings []reading) Moment {
	if !q.has(slot, lsn) {
		return 0
	}
	latest := map[string]Moment{}
	for _, r := range readings {
		if r.lsn <= lsn {
			latest[r.slot] = max(latest[r.slot], r.at)
		}
	}
	latest[slot] = never
	if moments := slices.Sorted(maps.Values(latest)); len(moments) > q.spare() {
		return moments[len(moments)-1-q.spare()]
	}
	return 0
}
