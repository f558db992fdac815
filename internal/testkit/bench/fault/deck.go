package fault

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/load"
	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
)

// reach says whose clients a fault may affect, and how.
type reach uint8

const (
	slowsNode       reach = iota // no client may notice anything but the wait
	upgradesNode                 // the same, and the node has a further process
	drainsNode                   // the node's clients are told to leave; none is uncertain
	killsNode                    // the node's clients lose their connections
	breaksLinks                  // the node's rows are uncertain if they were sent
	silencesLinks                // the same, but the relay cannot tell what was sent
	breaksPrimary                // breaksLinks, for every node
	silencesPrimary              // silencesLinks, for every node
)

// kind is a sort of fault. Its inject returns once the fault has been undone.
type kind struct {
	name   string
	reach  reach
	brief  bool
	inject func(*site, context.Context, *node) error
}

var kinds = []kind{
	{"node killed", killsNode, true, (*site).kill},
	{"node drained", drainsNode, true, (*site).drain},
	{"node upgraded", upgradesNode, true, (*site).upgrade},
	{"node paused", slowsNode, true, briefly((*site).pause)},
	{"node paused for long", breaksLinks, false, atLength((*site).pause)},
	{"flush cut at a message", breaksLinks, true, (*site).cutFlush},
	{"commit reply lost", breaksLinks, true, (*site).loseCommitReply},
	{"all links cut", breaksLinks, true, (*site).cutLinks},
	{"backends terminated", breaksLinks, true, (*site).terminateBackends},
	{"partition", silencesLinks, true, briefly(losePackets(1))},
	{"long partition", silencesLinks, false, atLength(losePackets(1))},
	{"packet loss", silencesLinks, false, briefly(losePackets(0.1))},
	{"delay", slowsNode, false, briefly((*site).delay)},
	crash,
	{"standby promoted", breaksPrimary, false, (*site).promote},
}

var crash = kind{"primary crashed", breaksPrimary, false, (*site).crashPrimary}

// silentFailover takes the place of the last kind in every other round, which has only one standby.
var silentFailover = kind{"primary silent, standby promoted", silencesPrimary, false, (*site).promoteInSilence}

var fullDisk = kind{"disk full", breaksPrimary, false, briefly((*site).fillDisk)}

// event is an injected fault. Its times count from the load's start, and it
// lasts until the cluster has recovered.
type event struct {
	kind     kind
	node     int
	from, to time.Duration
	undone   time.Duration
	// lost is when the primary had ended, if it did, and lastCommit when the last merged row was sent that was confirmed by then.
	lost, lastCommit time.Duration
	unproved         bool // no node can tell that the primary's next run has lost nothing
	unsealed         bool // nor that it has anything, so no client may stay
}

func (s *site) shuffle() (deck []kind) {
	for _, k := range kinds {
		deck = append(deck, k)
		for i := 1; k.brief && i < s.config.Repeats; i++ {
			deck = append(deck, k)
		}
	}
	if s.round%2 == 1 || s.config.Only == silentFailover.name {
		deck[len(deck)-1] = silentFailover
	}
	if s.config.FillDisk {
		deck = append(deck, fullDisk)
	}
	deck = slices.DeleteFunc(deck, func(k kind) bool { return s.config.Only != "" && k.name != s.config.Only })
	s.random.Shuffle(len(deck), func(i, j int) { deck[i], deck[j] = deck[j], deck[i] })
	return deck
}

// deal injects a round's faults, each once the cluster has recovered from the last.
func (s *site) deal(ctx context.Context, run *load.Run) ([]event, error) {
	if err := s.awaitRecovery(ctx, run); err != nil {
		return nil, fmt.Errorf("before any fault: %w", err)
	}
	s.load = run
	var events []event
	for _, k := range s.shuffle() {
		if err := load.Sleep(ctx, s.between(200*time.Millisecond, 600*time.Millisecond)); err != nil {
			return nil, err
		}
		n, err := s.aim(ctx, k.reach)
		if err != nil {
			return nil, fmt.Errorf("before fault %d (%s): %w", len(events)+1, k.name, err)
		}
		e := event{kind: k, node: n.index, from: time.Since(run.Began())}
		e.unsealed = !s.tracks && k.name == crash.name && s.standby == nil
		e.unproved = s.standby == nil
		if err = k.inject(s, ctx, n); err == nil {
			e.undone, e.lost, s.lost = time.Since(run.Began()), s.lost, 0
			err = s.awaitRecovery(ctx, run)
		}
		if err != nil {
			return nil, fmt.Errorf("fault %d (%s, node %d): %w", len(events)+1, k.name, n.index, err)
		}
		e.to = time.Since(run.Began())
		events = append(events, e)
	}
	return events, nil
}

func (s *site) between(least, most time.Duration) time.Duration {
	return least + time.Duration(s.random.Int64N(int64(most-least)))
}

// aim returns a node that has just sent a flush. Nodes that their clients have left are passed over.
func (s *site) aim(ctx context.Context, r reach) (n *node, err error) {
	nodes := s.nodes
	if r == upgradesNode || r == drainsNode || r == killsNode {
		nodes = nodes[s.spared:]
	}
	next := s.random.IntN(len(nodes))
	err = await(ctx, "a flush", func(ctx context.Context) error {
		n, next = nodes[next%len(nodes)], next+1
		rule, hit := faultlink.Once(faultlink.Message.StartsFlush, faultlink.Action{})
		return s.strike(ctx, n, rule, hit, 200*time.Millisecond)
	})
	return n, err
}

// strike keeps a rule on a node's links until it has hit.
func (s *site) strike(ctx context.Context, n *node, rule faultlink.Rule, hit <-chan *faultlink.Link, limit time.Duration) error {
	s.setRule(n, rule)
	defer s.setRule(n, nil)
	select {
	case <-hit:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(limit):
		return errors.New("the node sent no flush")
	}
}

// lasting is a fault that holds for a given time.
type lasting func(*site, context.Context, *node, time.Duration) error

func briefly(fault lasting) func(*site, context.Context, *node) error {
	return func(s *site, ctx context.Context, n *node) error {
		return fault(s, ctx, n, s.between(100*time.Millisecond, 1500*time.Millisecond))
	}
}

func atLength(fault lasting) func(*site, context.Context, *node) error {
	return func(s *site, ctx context.Context, n *node) error { return fault(s, ctx, n, s.config.Outage) }
}

func (s *site) kill(ctx context.Context, n *node) error {
	n.Kill()
	named := make(chan error, 1)
	go func() { named <- s.namePrimary(ctx, n) }()
	return errors.Join(n.Restart(ctx), <-named)
}

func (s *site) drain(ctx context.Context, n *node) error {
	n.Stop()
	return s.kill(ctx, n)
}

// upgrade leaves clients on both processes, for the faults that follow.
func (s *site) upgrade(ctx context.Context, n *node) error {
	defer s.load.Renew()
	return n.Upgrade(ctx)
}

func (s *site) pause(ctx context.Context, n *node, d time.Duration) error {
	return errors.Join(n.Signal(syscall.SIGSTOP), load.Sleep(ctx, d), n.Signal(syscall.SIGCONT))
}

// cutFlush breaks a flush before or inside one of its first messages in either direction.
func (s *site) cutFlush(ctx context.Context, n *node) error {
	dir, index := faultlink.Direction(s.random.IntN(2)), s.random.IntN(10)
	portion := []faultlink.Portion{faultlink.Nothing, faultlink.Half}[s.random.IntN(2)]
	rule, hit := faultlink.Once(func(m faultlink.Message) bool {
		last := m.Is(faultlink.ToServer, 'S') || m.Is(faultlink.ToClient, 'Z')
		return m.Dir == dir && (m.Index == index || last) && m.Link.IsFlush()
	}, faultlink.Action{Send: portion, Then: faultlink.Cut})
	return s.strike(ctx, n, rule, hit, recoveryLimit)
}

func (s *site) loseCommitReply(ctx context.Context, n *node) error {
	rule, hit := faultlink.LoseCommitReply()
	return s.strike(ctx, n, rule, hit, recoveryLimit)
}

func (s *site) cutLinks(_ context.Context, n *node) error {
	for _, r := range n.relays {
		r.CutAll()
	}
	return nil
}

func (s *site) terminateBackends(ctx context.Context, n *node) error {
	pids := []byte("0")
	for _, l := range n.links() {
		pids = fmt.Append(pids, ",", l.PID())
	}
	return s.primary.Exec(ctx, "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid IN ("+string(pids)+")")
}

func losePackets(share float64) lasting {
	return func(_ *site, ctx context.Context, n *node, d time.Duration) error {
		set := func(share float64) (err error) {
			for _, r := range n.relays {
				err = errors.Join(err, r.SetLoss(share))
			}
			return err
		}
		return errors.Join(set(share), load.Sleep(ctx, d), set(0))
	}
}

func (s *site) delay(ctx context.Context, n *node, d time.Duration) error {
	delay := s.between(5*time.Millisecond, 100*time.Millisecond)
	for _, r := range n.relays {
		r.SetDelay(delay)
		defer r.SetDelay(0)
	}
	return load.Sleep(ctx, d)
}

func (s *site) losePrimary() error {
	err := s.primary.Crash()
	s.lost = time.Since(s.load.Began())
	return err
}

func (s *site) crashPrimary(ctx context.Context, _ *node) error {
	if err := s.losePrimary(); err != nil {
		return err
	}
	err := s.primary.Restart(ctx)
	for _, n := range s.nodes {
		err = errors.Join(err, s.namePrimary(ctx, n))
	}
	return err
}

// namePrimary is the operator's part while a lost primary is silent, if a node or its server has restarted. At no other fault may a node need that.
// Nodes cannot vouch for each other here, since each has its own addresses for the servers.
func (s *site) namePrimary(ctx context.Context, n *node) error {
	if s.fenced || s.standby != nil {
		return nil
	}
	use := fmt.Sprintf("USE %q", n.hosts[slices.Index(s.servers, s.primary)])
	return await(ctx, "a node to take USE", func(ctx context.Context) error { return n.Console(ctx, use) })
}

// promote loses the primary for good. The rest of the round has no standby.
func (s *site) promote(ctx context.Context, _ *node) error {
	if err := s.losePrimary(); err != nil {
		return err
	}
	s.primary, s.standby = s.standby, nil
	return s.primary.Promote(ctx)
}

// promoteInSilence is promote, but no node hears of the crash.
func (s *site) promoteInSilence(ctx context.Context, _ *node) (err error) {
	for _, n := range s.nodes {
		err = errors.Join(err, n.relays[0].SetLoss(1))
	}
	return errors.Join(err, s.promote(ctx, nil))
}
