package upgrade

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
)

// keeper is what the node's first process does for all.
type keeper struct {
	addresses string
	log       *slog.Logger
	running   context.Context // ends when the node is told to stop
	halt      context.CancelFunc
	ended     chan struct{} // closed when no member is left

	upgrading sync.Mutex // held for any change of the current process; guards the next two
	sockets   sockets
	failure   error
	busy      atomic.Bool  // with an upgrade
	steering  sync.RWMutex // a change of the current process waits for the questions that steer all

	mu      sync.Mutex
	members []*member // oldest first
	current *member   // it accepts connections
}

// member is a process as the keeper sees it.
type member struct {
	pid   int
	seat  int
	link  *http.ClientConn
	ready chan string   // takes why it cannot start, or ""
	gone  chan struct{} // closed once it serves nobody
	stake

	serves bool // it has been the current one
}

// add makes a member, and returns the ends on which its process answers and asks.
func (k *keeper) add() (m *member, answers, asks *os.File, err error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	m = &member{pid: os.Getpid(), ready: make(chan string, 1), gone: make(chan struct{})}
	for slices.ContainsFunc(k.members, func(other *member) bool { return other.seat == m.seat }) {
		m.seat++
	}
	if m.seat == Seats {
		return nil, nil, nil, errors.New("too many older processes still have clients; end them with FINISH UPGRADE")
	}
	down, answers, downErr := socketPair()
	up, asks, upErr := socketPair()
	if err = errors.Join(downErr, upErr); err == nil {
		m.link, err = dial(down)
	}
	if err != nil {
		return nil, nil, nil, err // the collector closes what is open
	}
	k.members = append(k.members, m)
	serve(up, k.topics(m), func() {})
	return m, answers, asks, nil
}

// topics are what a member may ask.
func (k *keeper) topics(m *member) *http.ServeMux {
	topics := http.NewServeMux()
	handle(topics, "enter", func(ctx context.Context, claims Claims) (admission, error) { return k.admit(ctx, m, claims) })
	handle(topics, "ready", func(_ context.Context, failure string) (none, error) {
		m.ready <- failure
		return none{}, nil
	})
	handle(topics, "claim", func(_ context.Context, claims Claims) (Shares, error) { return k.share(m, claims), nil })
	handle(topics, "ask", func(ctx context.Context, q envelope) ([]rawAnswer, error) { return k.ask(ctx, m, q), nil })
	handle(topics, "upgrade", func(context.Context, none) (none, error) { return none{}, k.upgrade() })
	handle(topics, "stop", func(_ context.Context, signals int) (none, error) {
		k.stop(signals)
		return none{}, nil
	})
	return topics
}

func (k *keeper) those(match func(*member) bool) []*member {
	k.mu.Lock()
	defer k.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(k.members), func(m *member) bool { return !match(m) })
}

// tell does not wait, so that a stuck member holds up no other. One that has ended needs no telling.
func (k *keeper) tell(topic string, message any) {
	for _, m := range k.those(func(*member) bool { return true }) {
		go func() { _, _ = call[none](context.Background(), m.link, topic, message) }()
	}
}

func (k *keeper) stop(signals int) {
	k.halt()
	k.tell("stop", signals)
	k.upgrading.Lock()
	defer k.upgrading.Unlock()
	closeAll(k.sockets)
}

// remove takes a member that has ended. If that was the current one, the newest that is able accepts connections again.
func (k *keeper) remove(m *member, failure error) {
	m.link.Close()
	close(m.gone)
	k.mu.Lock()
	m.stake = stake{claims: Claims{}} // an upgrade may be waiting for its share
	k.mu.Unlock()
	k.upgrading.Lock()
	defer k.upgrading.Unlock()
	k.mu.Lock()
	k.members = slices.DeleteFunc(k.members, func(other *member) bool { return other == m })
	wasCurrent, served, last := k.current == m, m.serves, len(k.members) == 0
	k.mu.Unlock()

	stopping := k.running.Err() != nil
	if failure != nil && served && !stopping {
		k.log.Error("a process of the node has failed", "pid", m.pid, "error", failure)
	}
	if wasCurrent && !stopping && !k.fallBack() {
		stopping = true
		k.halt()
		go k.stop(1)
	}
	if stopping && served {
		k.failure = errors.Join(k.failure, failure)
	}
	if last {
		closeAll(k.sockets)
		close(k.ended)
	}
}

func (k *keeper) fallBack() bool {
	for _, m := range slices.Backward(k.those(func(m *member) bool { return m.serves })) {
		if k.appoint(k.running, m, nil) == nil {
			k.log.Warn("an older process takes new clients again", "pid", m.pid)
			return true
		}
	}
	return false
}
