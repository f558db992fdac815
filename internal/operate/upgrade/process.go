package upgrade

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// Node is the part of a node that one process runs. It must be safe for concurrent use.
type Node interface {
	// TakeOver starts accepting. switches are what a predecessor's Retire has returned, or null.
	TakeOver(listeners []net.Listener, switches json.RawMessage) error
	// Retire stops accepting, and closes the listeners.
	Retire() (switches any)
	// Deserted reports whether no connection is left.
	Deserted() bool
	Claims() Claims
	Limit(Shares)
}

// Process is this process among those of its node. Call Join, Enter and Ready, and once Over is closed and the clients have gone, Leave.
type Process struct {
	Seat int // no other process of the node has it

	keeper   *keeper // nil in all but the first
	self     *member
	link     *http.ClientConn // to the keeper
	topics   *http.ServeMux
	direct   sync.Map     // the functions behind the topics
	steering sync.RWMutex // as the keeper's, for questions to itself alone
	alone    atomic.Bool
	divide   chan struct{} // another process has come
	left     context.Context
	leave    context.CancelFunc
	workers  sync.WaitGroup
	roll     roll

	over, cut chan struct{}

	mu        sync.Mutex
	node      Node
	sockets   sockets
	accepting bool
	ending    bool
	signals   int // the most that any one process has had
}

// Join makes this process part of the node that has started it, or else the first of a new one. Only then it calls bind,
// which returns a listener for each address.
func Join(addresses []string, bind func() ([]net.Listener, error), log *slog.Logger) (p *Process, err error) {
	p = &Process{topics: http.NewServeMux(), divide: make(chan struct{}, 1), over: make(chan struct{}), cut: make(chan struct{})}
	p.left, p.leave = context.WithCancel(context.Background())
	p.handleKeeper()
	Handle(p, FarewellTopic, p.hearFarewell)
	Handle(p, RollTopic, func(context.Context, any) (any, error) { return nil, nil })
	var answers, asks *os.File
	switch list := strings.Join(addresses, ", "); os.Getenv(addressesVariable) {
	case "":
		if answers, asks, err = p.found(list, bind, log); err != nil {
			return nil, err
		}
	case list:
		answers, asks = inherited(0), inherited(1)
		for i := range addresses {
			p.sockets = append(p.sockets, inherited(2+i))
		}
	default:
		return nil, fmt.Errorf("listen and http change only with a restart, and the node has %s", os.Getenv(addressesVariable))
	}
	down, downErr := connOf(answers)
	up, upErr := connOf(asks)
	if err := errors.Join(downErr, upErr); err != nil {
		return nil, err
	}
	serve(down, p.topics, func() {
		if Succeeds() { // the node has been killed, and its clients must see that
			os.Exit(1)
		}
	})
	p.link, err = dial(up)
	return p, err
}

// Succeeds reports whether an upgrade has started this process.
func Succeeds() bool { return os.Getenv(addressesVariable) != "" }

// found makes this process the keeper.
func (p *Process) found(addresses string, bind func() ([]net.Listener, error), log *slog.Logger) (answers, asks *os.File, _ error) {
	listeners, err := bind()
	if err != nil {
		return nil, nil, err
	}
	defer closeAll(listeners)
	k := &keeper{addresses: addresses, log: log, ended: make(chan struct{})}
	k.running, k.halt = context.WithCancel(context.Background())
	if k.sockets, err = copySockets(listeners); err == nil {
		p.sockets, err = copySockets(listeners)
	}
	if p.keeper = k; err == nil {
		p.self, answers, asks, err = k.add()
	}
	return answers, asks, err
}

// Enter returns the shares with which this process may start, once the others have made room.
func (p *Process) Enter(claims Claims) (Shares, error) {
	a, err := call[admission](p.left, p.link, "enter", claims)
	p.Seat = a.Seat
	return a.Shares, err
}

// Fail tells whoever has asked for the upgrade why this process cannot start.
func (p *Process) Fail(cause error) {
	_, _ = call[none](p.left, p.link, "ready", cause.Error()) // the caller prints it too
}

// Ready offers to take new clients. The first process does so before it returns.
func (p *Process) Ready(node Node) error {
	p.mu.Lock()
	p.node = node
	p.mu.Unlock()
	p.workers.Go(func() { p.claim(node) })
	if p.keeper != nil {
		p.keeper.steering.Lock()
		defer p.keeper.steering.Unlock()
		return p.keeper.appoint(p.left, p.self, nil)
	}
	_, err := call[none](p.left, p.link, "ready", "")
	return err
}

// claim keeps the node within its shares.
func (p *Process) claim(node Node) {
	for {
		shares, err := call[Shares](p.left, p.link, "claim", node.Claims())
		if err != nil {
			return
		}
		node.Limit(shares)
		again := time.After(claimInterval)
		if p.alone.Store(shares == nil); shares == nil {
			again = nil
		}
		select {
		case <-again:
		case <-p.divide:
		case <-p.left.Done():
			return
		}
	}
}

func (p *Process) handleKeeper() {
	handle(p.topics, "take-over", p.takeOver)
	handle(p.topics, "retire", p.retire)
	handle(p.topics, "release", func(context.Context, none) (none, error) {
		go p.endOnceDeserted()
		return none{}, nil
	})
	handle(p.topics, "divide", func(context.Context, none) (none, error) {
		select {
		case p.divide <- struct{}{}:
		default:
		}
		return none{}, nil
	})
	handle(p.topics, "stop", func(_ context.Context, signals int) (none, error) {
		p.stop(signals)
		return none{}, nil
	})
}

var errEnding = errors.New("the process is ending")

func (p *Process) takeOver(_ context.Context, switches json.RawMessage) (none, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.ending {
		return none{}, errEnding
	}
	listeners, err := p.sockets.listeners()
	if err == nil {
		err = p.node.TakeOver(listeners, switches)
	}
	p.accepting = err == nil
	return none{}, err
}

func (p *Process) retire(context.Context, none) (switches any, _ error) {
	p.alone.Store(false)
	if err := outwait(&p.steering); err != nil {
		return nil, err
	}
	defer p.steering.Unlock()
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.ending {
		return nil, errEnding
	}
	p.accepting = false
	return p.node.Retire(), nil
}

func (p *Process) endOnceDeserted() {
	for done := false; !done; {
		time.Sleep(claimInterval)
		p.mu.Lock()
		if !p.accepting && !p.ending && p.node.Deserted() {
			p.end()
		}
		done = p.accepting || p.ending
		p.mu.Unlock()
	}
}

// end needs p.mu.
func (p *Process) end() {
	if !p.ending {
		p.ending = true
		closeAll(p.sockets)
		close(p.over)
	}
}

// Dismiss ends this process, unless it is the one that accepts connections.
func (p *Process) Dismiss() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.accepting {
		p.end()
	}
}

// Stop ends all of the node's processes. It takes how many signals this one has had. A signal that goes to each of
// them, as one of a terminal or of systemd does, so counts once.
func (p *Process) Stop(signals int) {
	_, _ = call[none](context.Background(), p.link, "stop", signals) // without a keeper, all have ended
	p.stop(signals)
}

func (p *Process) stop(signals int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if signals > 1 && p.signals <= 1 {
		close(p.cut)
	}
	p.signals = max(p.signals, signals)
	p.end()
}

// Over is closed when this process is to send its clients away.
func (p *Process) Over() <-chan struct{} { return p.over }

// Cut is closed by a second signal.
func (p *Process) Cut() <-chan struct{} { return p.cut }

// Stopping reports whether the whole node is ending.
func (p *Process) Stopping() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.signals > 0
}

// Upgrade returns once a new process accepts the node's connections. After an error, which is logged, all is as it was.
func (p *Process) Upgrade() error {
	_, err := call[none](context.Background(), p.link, "upgrade", nil)
	return err
}

// Leave says that this process has closed its backends, and forgets its Node.
func (p *Process) Leave() {
	p.leave()
	p.workers.Wait()
	p.mu.Lock()
	p.end()
	p.node, p.topics = nil, nil
	p.direct.Clear()
	p.mu.Unlock()
	if p.keeper != nil {
		p.keeper.remove(p.self, nil)
	}
}

// Wait follows Leave. In the first process it returns when all others have ended, with an error if the node has failed.
// If that takes a while, it first calls idle.
func (p *Process) Wait(idle func()) error {
	defer p.link.Close()
	if p.keeper == nil {
		return nil
	}
	defer time.AfterFunc(time.Second, idle).Stop()
	<-p.keeper.ended
	return p.keeper.failure
}
