package flush

import (
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgtype"
)

// A node's own part of the server's lock table must do even if all nodes' flushes are under way at once, as in a stall. For one of a
// hundred nodes that is too few claims for a backlog. So a further part is common to all, and the server keeps it from being
// overdrawn: it is divided among a few tickets, which are advisory locks. Nobody waits for one in the server, so a paused node
// that has one only leaves fewer. See journal/tickets-for-a-backlog.md.

const (
	// So many flushes keep eight cores at work, while the others wait for their commits. More do so behind a standby too,
	// but smaller ones would cost more, so there are more only if each is still worth ampleTicket claims.
	fewestTickets, mostTickets, ampleTicket = 16, 24, 256

	ticketClass = "1885823860"
	// Advisory locks are a database's own. So its tickets stand for a third of the slots that its connections do.
	ticketClaimsSQL = `SELECT (pg_stat_get_db_numbackends(oid) * current_setting('max_locks_per_transaction')::int8 / $1::int8)::text
FROM pg_database WHERE datname = current_database() AND has_function_privilege('pg_advisory_unlock(int4, int4)', 'EXECUTE')`
	ticketsPart = "3"

	// Counting the connections costs as much as a small flush.
	recountTime = 10 * time.Second
	// In this time a backend gathers a dozen locks at most, of names and bulletins.
	untidyTime = 3 * time.Second
)

var (
	// There are $2. If $1, it first drops what the backend's earlier tickets and looks have left. Its taker also locks a name for the ticket and the second, by which
	// others can tell that it is in use. If there is none, the second column says whether most have been taken this second or the last.
	takeTicket = Statement{light: true, Params: []uint32{pgtype.BoolOID, pgtype.Int4OID}, SQL: strings.NewReplacer("{class}", ticketClass, "{count}", "$2").Replace(`SELECT ticket,
  CASE WHEN ticket IS NOT NULL THEN pg_catalog.pg_try_advisory_lock_shared(pg_catalog.int4pl({class}, ticket), now) ELSE (
    SELECT pg_catalog.count(*) OPERATOR(pg_catalog.>) pg_catalog.int4div({count}, 2) FROM pg_catalog.generate_series(pg_catalog.int4pl({class}, 1), pg_catalog.int4pl({class}, {count})) AS name
    WHERE NOT (pg_catalog.pg_try_advisory_xact_lock(name, now) AND pg_catalog.pg_try_advisory_xact_lock(name, pg_catalog.int4mi(now, 1)))) END
FROM (SELECT (pg_catalog.date_part('epoch', pg_catalog.statement_timestamp()) OPERATOR(pg_catalog.-) 2e9)::pg_catalog.int4 AS now, (
  SELECT ticket FROM (SELECT pg_catalog.generate_series(1, {count}) AS ticket FROM (SELECT CASE WHEN $1 THEN pg_catalog.pg_advisory_unlock_all() END OFFSET 0) AS tidied OFFSET 0) AS tickets
  WHERE pg_catalog.pg_try_advisory_lock({class}, ticket) LIMIT 1) AS ticket OFFSET 0) AS taken`)}
	returnTicket = Statement{light: true, SQL: "SELECT pg_catalog.pg_advisory_unlock(" + ticketClass + ", $1)", Params: []uint32{pgtype.Int4OID}}
	// It leaves the ticket to the transaction.
	spendTicket = Statement{light: true, SQL: returnTicket.SQL + " WHERE pg_catalog.pg_try_advisory_xact_lock(" + ticketClass + ", $1) IS NOT NULL", Params: returnTicket.Params}
)

// Tickets is what those of a database are worth. It is safe for concurrent use.
type Tickets struct {
	claims atomic.Int64 // of all together
	till   atomic.Int64 // when to ask again
}

// divide returns how many there are, and the claims of each.
func (t *Tickets) divide() (count, claims int) {
	all := int(t.claims.Load())
	count = min(max(all/ampleTicket, fewestTickets), mostTickets)
	return count, all / count
}

// TakeTicket returns how many claims the backend's flushes may make beyond its node's own, until ReturnTicket.
// soon says that it has got none, but that they are changing hands. Otherwise their holders may be stuck, or paused.
func (b *Backend) TakeTicket(of *Tickets, now time.Duration) (claims int, soon bool) {
	if int64(now) >= of.till.Load() {
		of.till.Store(int64(now + recountTime))
		text, _ := b.Query(ticketClaimsSQL, ticketsPart) // without an answer they are worth nothing
		worth, _ := strconv.ParseInt(string(text), 10, 64)
		of.claims.Store(worth)
	}
	count, claims := of.divide()
	if claims == 0 || b.lost {
		return 0, false
	}
	var ticket []byte
	p := &b.program
	p.begin()
	p.query(&takeTicket, step{onRow: func(p *program, _ *step) error {
		if len(p.values) != 2 || len(p.values[1]) != 1 {
			return errMismatch
		}
		ticket, soon = slices.Clone(p.values[0]), p.values[1][0] == 1
		return nil
	}}, b.tidies(now), appendInt32(nil, count))
	if p.runHarmless() != nil {
		if !b.lost { // as for a role without the right
			of.claims.Store(0)
		}
		return 0, false
	}
	if b.ticket = ticket; ticket == nil {
		return 0, soon
	}
	return claims, false
}

// tidies returns takeTicket's parameter. A bulletin stays while it is of use, or all other nodes would read the locks.
// But a backend that keeps renewing one has to drop the old ones some time.
func (b *Backend) tidies(now time.Duration) []byte {
	if now < b.postedAt+longestBulletin && now < b.tidiedAt+untidyTime {
		return []byte{0}
	}
	b.tidiedAt = now
	return []byte{1}
}

// spendTicket is a flush's last step. The ticket is then free as soon as the claims are, without a further round trip.
func (p *program) spendTicket() {
	if b := p.backend; p.job.SpendsTicket && b.ticket != nil {
		p.query(&spendTicket, step{onTag: func(*program, *step, []byte) { b.ticket = nil }}, b.ticket)
	}
}

// HasTicket reports whether the last one is neither spent nor returned.
func (b *Backend) HasTicket() bool { return b.ticket != nil }

// ReturnTicket follows the end of those flushes. If it fails, the backend is Lost.
func (b *Backend) ReturnTicket() {
	if p := &b.program; b.ticket != nil && !b.lost {
		p.begin()
		if p.query(&returnTicket, step{}, b.ticket); p.runHarmless() != nil {
			b.lost = true
		}
	}
	b.ticket = nil
}
