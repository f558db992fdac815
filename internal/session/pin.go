package session

import (
	"strings"
	"time"
)

// holds is a set of reasons why a session cannot leave its backend.
type holds uint8

const (
	holdsTemporary holds = 1 << iota
	holdsLock
	holdsCursor
	holdsPrepared
	holdsOpaque // lasts as long as the session
	holdsUnread // a probe failed

	probedHolds  = holdsTemporary | holdsLock | holdsCursor | holdsPrepared
	holdsUnknown = holdsOpaque | holdsUnread
)

func (h holds) String() string {
	var reasons []string
	for i, reason := range [...]string{
		"temporary objects", "advisory locks", "held cursors", "statements prepared by a function",
		"state that cannot be read back", "a failed probe",
	} {
		if h&(1<<i) != 0 {
			reasons = append(reasons, reason)
		}
	}
	return strings.Join(reasons, ", ")
}

// holdsSQL has one column for each of probedHolds, in order, and then one for link.hadTemporary.
const holdsSQL = `SET LOCAL statement_timeout = 0; SELECT
pg_catalog.pg_my_temp_schema() <> 0 AND EXISTS (SELECT FROM pg_catalog.pg_depend
  WHERE refclassid = 'pg_catalog.pg_namespace'::pg_catalog.regclass AND refobjid = pg_catalog.pg_my_temp_schema()),
EXISTS (SELECT FROM pg_catalog.pg_lock_status() WHERE locktype = 'advisory' AND pid = pg_catalog.pg_backend_pid()),
EXISTS (SELECT FROM pg_catalog.pg_cursor() WHERE is_holdable),
EXISTS (SELECT FROM pg_catalog.pg_prepared_statement() WHERE from_sql),
pg_catalog.pg_my_temp_schema() <> 0`

func (s *session) probeHolds() error {
	s.m.metrics.probes.holds.Inc()
	rows, err := s.ask(holdsSQL)
	if err != nil {
		return err
	}
	s.holds &^= probedHolds
	for _, row := range rows {
		s.link.hadTemporary = row[len(row)-1] == "t"
		for i, value := range row[:len(row)-1] {
			if value == "t" {
				s.holds |= 1 << i
			}
		}
	}
	return nil
}

// pin counts the backend against the pool's cap on pins.
func (s *session) pin() error {
	if s.pinned {
		return nil
	}
	if err := s.lease.Pin(); err != nil {
		return err
	}
	s.pinned = true
	s.published.pin.Store(&pinInfo{reason: "a statement that may leave state", since: time.Now()})
	return nil
}

func (s *session) unpin() {
	if s.pinned {
		s.lease.Unpin()
		s.published.pin.Store(nil)
	}
	s.pinned, s.holds = false, 0
}
