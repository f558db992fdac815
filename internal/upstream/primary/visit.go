package primary

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// This file makes a Report of a login at one host. Each fact has a query of its own, since a server may withhold any.

const (
	systemSQL = backend.Alike + "SELECT system_identifier FROM pg_control_system()"
	uptimeSQL = backend.Alike + "SELECT date_part('epoch', now() - pg_postmaster_start_time())::numeric"

	// writtenSQL takes the timeline from the name of the WAL file, since the control file has it only after a checkpoint.
	writtenSQL  = backend.Alike + "SELECT ('x' || left(pg_walfile_name(lsn), 8))::bit(32)::int8, lsn - '0/0' FROM pg_current_wal_lsn() lsn"
	receivedSQL = backend.Alike + `SELECT greatest(timeline_id, min_recovery_end_timeline), greatest(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn(), '0/0') - '0/0'
FROM pg_control_checkpoint(), pg_control_recovery()`

	resumedSQL = backend.Alike + `SELECT COALESCE(pg_last_wal_replay_lsn(), checkpoint_lsn) - '0/0',
(split_part(next_xid, ':', 1)::int8 << 32) + split_part(next_xid, ':', 2)::int8, pg_last_wal_replay_lsn() IS NULL FROM pg_control_checkpoint()`

	replayedSQL = backend.Alike + `SELECT greatest(received, applied) - '0/0', applied - '0/0', extract(epoch FROM pg_last_xact_replay_timestamp())
FROM pg_last_wal_receive_lsn() received, COALESCE(pg_last_wal_replay_lsn(), '0/0') applied`
	streamsSQL = backend.Alike + "SELECT CASE WHEN pg_is_in_recovery() THEN (pg_stat_get_wal_receiver()).pid IS NOT NULL ELSE EXISTS (SELECT FROM pg_stat_get_wal_senders()) END"

	// unhinderedSQL says that replay waits for more of the log or, since few roles see that, that no pause, delay or reader can be holding it up.
	unhinderedSQL = backend.Alike + `SELECT EXISTS (SELECT FROM pg_stat_get_activity(NULL) WHERE wait_event IN ('RecoveryWalStream', 'RecoveryRetrieveRetryInterval'))
OR pg_get_wal_replay_pause_state() = 'not paused' AND current_setting('recovery_min_apply_delay') = '0' AND NOT EXISTS (
SELECT FROM pg_lock_status() l JOIN pg_stat_get_activity(NULL) a USING (pid)
WHERE a.usesysid IS NOT NULL AND pid <> pg_backend_pid() AND NOT starts_with(application_name, '` + backend.NodePrefix + `'))`

	settledSQL = backend.Alike + "SELECT CASE WHEN pg_is_in_recovery() THEN pg_snapshot_xmin(pg_current_snapshot()) ELSE '0' END"

	// targetSQL says whether a recovery may have stopped short of the log's end.
	targetSQL = backend.Alike + "SELECT bool_or(current_setting('recovery_target' || kind) <> '') FROM unnest('{\"\",_lsn,_name,_time,_xid}'::text[]) kind"

	slotSQL  = "SHOW primary_slot_name"
	stuckSQL = backend.Alike + "SELECT current_setting('synchronous_standby_names'), " + backend.CandidatesSQL
)

// leastPage is the least wal_block_size. A log that was sent ends within a record only at the end of a page.
const leastPage = 1 << 10

// longestFragment tells the start of one record from a log that could not be applied.
const longestFragment = 32 << 10

var errInRecovery = fmt.Errorf("%w: it is a standby", backend.ErrNotPrimary)

// caller is whose login calls the roll.
type caller struct {
	login  backend.Login
	kind   backend.Kind
	params settings.Set
}

func (u *Upstream) ownCaller() caller { return caller{login: u.Own(), kind: backend.Own} }

// answer is what came of a login at one host. Only a server of the wanted kind leaves a backend.
type answer struct {
	Report
	seals   seals
	vouched Heritage        // what a standby has shown it to have; see awaitStandby
	commits map[uint64]bool // see askCommits
	nodes   uint64          // that use it, if the upstream wants one
	conn    *backend.Conn
	err     error
}

func silence(address string) Report {
	return Report{Run: Run{Place: Place{Address: address}}, State: Silent, Asked: time.Now()}
}

// visit reports Unasked if ctx ends first.
func (u *Upstream) visit(ctx context.Context, address string, by caller) answer {
	blank := silence(address)
	var a answer
	conn, err := u.DialAt(ctx, address, by.login, by.kind, by.params, func(c *backend.Conn) error {
		a.Report = blank
		return u.read(c, &a, by)
	})
	if err == nil || errors.Is(err, errNotAppointed) && by.kind == backend.Own {
		u.vote(ctx, a.Report, nil)
	}
	if a.conn, a.err = conn, err; err != nil && (!errors.Is(err, backend.ErrNotPrimary) || a.Started == "") {
		a.Report = blank
	}
	if err != nil && ctx.Err() != nil {
		a.State = Unasked
		return a
	} else if a.State != Writable && by.kind == backend.Own {
		u.trails.noteLoss(address)
	}
	switch m := u.Memory(); {
	case address != m.Address || by.kind != backend.Own:
	case backend.IsTimeout(err):
		u.silent.Store(true)
	case m.isOnlyFull(err) && m.Started != "" && !u.Config().Standby:
		a.Run, a.State = m.Run, Writable
	}
	return a
}

// isOnlyFull reports whether the primary has refused a login for want of room. The limit of a role or database is a fence once the node's sessions have ended too.
func (m Memory) isOnlyFull(err error) bool {
	r, refused := errors.AsType[*backend.Refusal](err)
	return refused && (r.ServerFull() || wire.HasCode(err, "53300") && time.Since(m.Alive) < 2*CheckInterval)
}

// judge says what a server is, and why that is not what the upstream wants.
// A lone read-only host is still used, so that clients get the server's own errors.
func (u *Upstream) judge(inRecovery, readOnly bool) (State, error) {
	switch wantsStandby := u.Config().Standby; {
	case wantsStandby && inRecovery:
		return Standby, nil
	case wantsStandby:
		return Writable, backend.NotStandby{}
	case inRecovery:
		return Standby, errInRecovery
	case readOnly && len(u.Hosts()) > 1:
		return ReadOnly, backend.ErrReadOnly
	}
	return Writable, nil
}

// read fills a in. A login to the run that the node is using needs no query.
func (u *Upstream) read(c *backend.Conn, a *answer, by caller) (err error) {
	var unwanted error
	a.Started = c.Started
	if a.State, unwanted = u.judge(c.InRecovery, c.ReadOnly); u.Config().Standby && unwanted == nil {
		if a.Started, err = u.readCrashes(c); err != nil {
			return err
		}
	}
	u.mu.Lock()
	m, inUse, appointed := u.memory, u.uses(a.Run), u.appointed
	milestones := slices.Clone(u.history.milestones)
	u.mu.Unlock()
	switch {
	case unwanted != nil && u.Config().Standby:
		u.followPrimary(c, a.Address)
		return unwanted
	case unwanted != nil && appointed != nil:
		return unwanted
	case appointed != nil && appointed.Started != a.Started:
		if unwanted = errNotAppointed; by.kind != backend.Own { // or it has a vote
			return unwanted
		}
	case unwanted == nil && inUse:
		a.Run = m.Run
		return nil
	case unwanted == nil && c.Blind() && by.kind != backend.Own && len(u.Hosts()) > 1:
		return errors.New("the login cannot see whether it is read-only, and the proxy's own login has yet to")
	}
	q := questions{conn: c}
	if row := q.ask(systemSQL, 1); row != nil {
		a.System = row[0]
	}
	if !u.Config().Standby {
		q.readLog(a)
	} else if row := q.ask(nodesSQL, 1); row != nil {
		a.nodes = q.number(row[0])
	}
	if u.Config().Standby {
		u.followStandby(&q, a.Place)
	}
	own := by.login.User == u.Own().User && by.login.Database == u.Own().Database
	if a.State == Writable {
		a.seals = q.readSeals(milestones, a.Resumed.LSN)
		a.Recalled = q.recall(a.Outcomes, slices.Concat(m.Seen.ids(), m.Confirmed.ids()))
		a.Witnessed = own && q.findWitness(u.Hosts())
		a.Ordered = a.Witnessed && q.findWitness(ordered(u.Hosts()))
	}
	// A client's role may just lack the right, so only the proxy's own login may accept a server that does not tell.
	untold := a.System == "" || !u.Config().Standby && (a.Timeline == 0 || a.State == Writable && (a.Resumed == Resumption{} || !a.seals.read))
	if untold && !own {
		a.Started = ""
		return cmp.Or(q.err, unwanted, errors.New("the role may not read its timeline, and the proxy's own login has yet to"))
	}
	if by.kind != backend.Own && m.Address != "" && m.Timeline == 0 { // or the next primary would have to tell it to the proxy's own login
		a.Timeline = 0
	}
	return cmp.Or(q.err, unwanted)
}

// questions are put to a backend during its login. After the first error there are no answers.
type questions struct {
	conn *backend.Conn
	err  error
}

func (q *questions) ask(sql string, columns int) (row []string) {
	if q.err == nil {
		row, q.err = q.conn.ReadRow("SET LOCAL exit_on_error = off; "+sql, columns)
	}
	return row
}

func (q *questions) number(text string) uint64 {
	n, err := strconv.ParseUint(text, 10, 64)
	q.err = cmp.Or(q.err, err)
	return n
}

// moment takes a query for an age in seconds, so that no clocks need agree. It returns zero if that is unknown or makes no sense.
func (q *questions) moment(sql string) time.Time {
	if row := q.ask(sql, 1); row != nil {
		if age, err := time.ParseDuration(row[0] + "s"); err == nil && age >= 0 {
			return time.Now().Add(-age)
		}
	}
	return time.Time{}
}

func (q *questions) readReplay() Replay {
	if row := q.ask(replayedSQL, 3); row != nil {
		return Replay{q.number(row[0]), q.number(row[1]), row[2]}
	}
	return Replay{}
}

func (q *questions) readLog(a *answer) {
	sql := writtenSQL
	if a.State == Standby {
		sql = receivedSQL
		if row := q.ask(settledSQL, 1); row != nil { // first, so that the position covers it
			a.Settled = q.number(row[0])
		}
		a.Outcomes = parseOutcomes(q.ask(outcomesSQL, 2)) // likewise
	}
	if a.Replay = q.readReplay(); a.State == Standby && a.Replay.Received > a.Replay.Applied && a.Replay.Received%leastPage == 0 {
		a.Torn = slices.Equal(q.ask(unhinderedSQL, 1), []string{"t"})
	}
	if row := q.ask(sql, 2); row != nil {
		a.Timeline, a.LSN = q.number(row[0]), q.number(row[1])
	}
	if a.State != Standby { // last, so that they cover the position
		a.Outcomes = parseOutcomes(q.ask(outcomesSQL, 2))
	}
	a.Streams = !slices.Equal(q.ask(streamsSQL, 1), []string{"f"})
	if row := q.ask(slotSQL, 1); row != nil {
		a.Slot = row[0]
	}
	if a.Answered, a.Born = time.Now(), q.moment(uptimeSQL); a.State != Writable {
		return
	}
	if row := q.ask(resumedSQL, 3); row != nil {
		a.Resumed = Resumption{q.number(row[0]), q.number(row[1]), row[2] == "t"}
	}
	if end := a.Replay.Received; end%leastPage == 0 && a.Resumed.LSN < end && end <= a.Resumed.LSN+longestFragment && slices.Equal(q.ask(targetSQL, 1), []string{"f"}) {
		a.Fragment = end
	}
	if row := q.ask(stuckSQL, 2); row != nil {
		a.Stuck = row[0] != "" && q.number(row[1]) < uint64(backend.Quorum(row[0]))
	}
}

// catchUp reads a's position and outcomes again. A standby that was asked later may otherwise seem to be ahead.
// If that fails they are not known, and a loses its backend, without which no server is taken.
func (a *answer) catchUp(ctx context.Context) {
	rows, err := a.conn.Script(ctx, writtenSQL)
	if err == nil && (len(rows) != 1 || len(rows[0]) != 2) {
		err = backend.ErrShape
	}
	if err == nil {
		lsn, _ := strconv.ParseUint(rows[0][1], 10, 64)
		a.LSN = max(a.LSN, lsn)
		rows, err = a.conn.Script(ctx, "SET LOCAL exit_on_error = off; "+outcomesSQL)
		a.Outcomes = parseOutcomes(slices.Concat(rows...))
	}
	if err != nil && !backend.Withheld(err) {
		a.conn.Close()
		a.conn, a.err, a.LSN, a.Outcomes = nil, err, 0, Outcomes{}
	}
}
