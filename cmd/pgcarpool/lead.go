package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/operate/config"
	"github.com/pgcarpool/pgcarpool/internal/operate/upgrade"
	"github.com/pgcarpool/pgcarpool/internal/upstream/primary"
)

// The newest process leads: it chooses each primary and reads the settings first, and waits until the others have
// followed, or have stopped serving the clients for whom they cannot. follow.go has their part.
const followTopic = "follow"

// directive is an appointment if it names an upstream, and else the order to read the settings again.
type directive struct {
	Term int64
	Kin  []int // the process IDs

	Upstream    string
	Appointment primary.Appointment

	Settings map[string]string
	File     []byte // the text from which it has those. The file may have changed since
	Unread   bool   // the leader has not read the files now, so they may hold what no reload has taken
}

// leadership is this process's place in that.
type leadership struct {
	term      atomic.Int64 // of its own latest lead, or 0; a later lead has a higher one
	announced atomic.Int64 // when it last met a new primary, in Unix nanoseconds
	directing sync.Mutex
	led       chan struct{} // closed once the others have first followed; no client is admitted before
	closeLed  sync.Once
	mixed     atomic.Bool // while watchDeaf runs
	retired   sync.Once
	followed  atomic.Pointer[config.Routes] // the leader's, once this process serves no name that they lead elsewhere

	following sync.Mutex // guards the rest
	newest    int64      // the highest term seen
	behind    bool       // its settings differ from the leader's
	partial   bool       // it has stopped serving some clients for good
}

// takeLead fails if this process would serve new clients by outdated settings.
func (n *node) takeLead() error {
	n.following.Lock()
	defer n.following.Unlock()
	if n.behind || n.partial || slices.ContainsFunc(n.upstreams, func(u *upstream) bool { return u.hosts.Outdated() }) {
		n.log.Error("an older process cannot take new clients, since the settings have changed in a way that needs a restart")
		return errors.New("its settings are out of date")
	}
	again := n.term.Load() != 0
	n.newest = max(time.Now().UnixNano(), n.newest+1)
	n.chooseAlone()
	go func() { // no question is passed on until the handover has ended
		n.lead(again)
		n.closeLed.Do(func() { close(n.led) })
	}()
	return nil
}

// chooseAlone needs n.following.
func (n *node) chooseAlone() {
	n.term.Store(n.newest)
	for _, u := range n.upstreams {
		u.hosts.Lead()
	}
}

func (n *node) awaitLed(ctx context.Context) {
	select {
	case <-n.led:
	case <-ctx.Done():
	}
}

// lead returns once the other processes have this one's settings and primaries.
func (n *node) lead(unread bool) {
	n.directing.Lock()
	defer n.directing.Unlock()
	ctx := context.Background()
	deaf, err := n.direct(ctx, directive{Settings: n.cfg.Load().Values(), File: *n.text.Load(), Unread: unread})
	if err == nil && len(deaf) > 0 {
		if !unread {
			err = n.reloadDeaf(ctx, deaf)
		}
		if !n.mixed.Swap(true) {
			go n.watchDeaf(deaf)
		}
	}
	for _, u := range n.upstreams {
		if !errors.Is(err, errOvertaken) {
			err = errors.Join(err, u.hosts.Reannounce(ctx))
		}
	}
	if err != nil && !n.process.Stopping() {
		n.log.Warn("the node's other processes have not all followed", "error", err)
	}
}

var errOvertaken = errors.New("a newer process of the node has taken over")

// direct returns the processes that are of a version which takes no directives.
func (n *node) direct(ctx context.Context, d directive) (deaf []int, _ error) {
	defer time.AfterFunc(cancelLimit, func() { n.log.Warn("waiting for an older process, which may be stopped; see SHOW VERSION") }).Stop()
	if n.leaderIsDeaf(ctx) {
		return nil, nil
	}
	d.Term, d.Kin = n.term.Load(), n.process.Known()
	answers, err := upgrade.Ask[bool](ctx, n.process, upgrade.Question{Topic: followTopic, Others: true}, d)
	for _, a := range answers {
		switch {
		case a.Unknown():
			deaf = append(deaf, a.PID)
		case a.Failure != "":
			return nil, fmt.Errorf("the older process %d: %s", a.PID, a.Failure)
		case !a.Reply:
			return nil, errOvertaken
		}
	}
	return deaf, err
}

func (n *node) herald(upstream string) primary.Herald {
	var last primary.Appointment // calls do not overlap
	return func(ctx context.Context, a primary.Appointment) error {
		if a.Place != last.Place && last.Address != "" {
			n.announced.Store(time.Now().UnixNano())
		}
		if last = a; n.term.Load() == 0 { // takeLead will announce it
			return nil
		}
		deaf, err := n.direct(ctx, directive{Upstream: upstream, Appointment: a})
		if err != nil || len(deaf) == 0 || a.Address == "" {
			return err
		}
		return n.expelStrays(ctx, deaf, upstream, func() primary.Place { return a.Place })
	}
}
