package main

import (
	"cmp"
	"context"
	"os"
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/operate/admin"
	"github.com/pgcarpool/pgcarpool/internal/operate/config"
	"github.com/pgcarpool/pgcarpool/internal/operate/upgrade"
	"github.com/pgcarpool/pgcarpool/internal/upstream/primary"
)

// A deaf process is of a version that neither gives nor takes directives. It does take the console's commands.

func (n *node) leaderIsDeaf(ctx context.Context) bool {
	answers, _ := upgrade.Ask[any](ctx, n.process, upgrade.Question{Topic: upgrade.RollTopic, Within: cancelLimit}, nil) // then it is not known to be
	return len(answers) > 0 && answers[0].Unknown()
}

// watchLeader has a retired process look after itself, if an upgrade goes back to such a version.
func (n *node) watchLeader() {
	for {
		n.following.Lock()
		newest := n.newest
		n.following.Unlock()
		deaf := n.leaderIsDeaf(context.Background())
		n.following.Lock()
		if deaf && n.newest == newest {
			n.chooseAlone()
		}
		n.following.Unlock()
		select {
		case <-n.process.Over():
			return
		case <-time.After(time.Second / 4):
		}
	}
}

// watchDeaf ends the older processes if a deaf one has taken another server, or would if the primary were restarted.
func (n *node) watchDeaf(deaf []int) {
	defer n.mixed.Store(false)
	ctx := context.Background()
	for ; !n.follows() && !n.process.Stopping(); time.Sleep(time.Second) {
		answers, _ := upgrade.Ask[any](ctx, n.process, upgrade.Question{Topic: upgrade.RollTopic}, nil) // then none is left
		if !slices.ContainsFunc(answers, upgrade.Answer[any].Unknown) || answers[0].PID != os.Getpid() {
			return
		}
		for _, u := range n.upstreams { // after a failure the next round tries again
			if len(u.hosts.Memory().Writers()) > 0 {
				_ = n.expel(ctx)
			} else if u.pool.Down() && !u.hosts.Config().Standby {
				_ = n.expelStrays(ctx, deaf, u.name, func() primary.Place { return u.hosts.Memory().Place })
			}
		}
	}
}

// strayLimit is how long a deaf process gets to find a new primary by itself.
const strayLimit = 3 * time.Second

// expelStrays ends the older processes if a deaf one stays elsewhere.
func (n *node) expelStrays(ctx context.Context, deaf []int, upstream string, own func() primary.Place) error {
	strays := func(other upgrade.Answer[map[string]legacy]) bool {
		at, place := other.Reply[upstream].Memory.Place, own()
		return slices.Contains(deaf, other.PID) && at.Address != "" && (at.Address != place.Address || at.System != "" && at != place)
	}
	for began := time.Now(); time.Since(began) < strayLimit; time.Sleep(20 * time.Millisecond) {
		answers, err := upgrade.Ask[map[string]legacy](ctx, n.process, upgrade.Question{Topic: legacyTopic, Others: true}, nil)
		if !slices.ContainsFunc(answers, strays) {
			return err
		}
	}
	return n.expel(ctx)
}

// reloadDeaf ends the older processes if a deaf one cannot reload, or may have a client of a database that has moved.
func (n *node) reloadDeaf(ctx context.Context, deaf []int) error {
	var results [3]map[int]admin.Result
	for i, command := range []string{"RELOAD", "SHOW CONFIG", "SHOW CLIENTS"} {
		var err error
		if results[i], err = n.admin.Order(ctx, command); err != nil {
			return err
		}
	}
	next := n.cfg.Load().Routes()
	for _, pid := range deaf {
		reload, settings, clients := results[0][pid], results[1][pid], results[2][pid]
		values := map[string]string{}
		for _, row := range settings.Rows {
			values[row["key"]] = row["value"]
		}
		routes := config.RoutesOf(values)
		diverted := routes.Diverted(next)
		moved := func(client map[string]string) bool {
			at := config.Destination{Upstream: cmp.Or(client["upstream"], n.upstreams[0].name), Database: client["database"]}
			return !routes.Keeps(next, at.Upstream) || slices.ContainsFunc(diverted, func(name string) bool { return routes.Of(name) == at })
		}
		// The list has no replication connection, nor a login that is under way.
		exists := func(name string) bool { return routes.Of(name).Database == name && n.mayHave(ctx, routes.Of(name)) }
		if reload.Failed || settings.Failed || clients.Failed || slices.ContainsFunc(diverted, exists) || slices.ContainsFunc(clients.Rows, moved) {
			return n.expel(ctx)
		}
	}
	return nil
}

func (n *node) mayHave(ctx context.Context, at config.Destination) bool {
	for _, u := range n.upstreams {
		if u.name == at.Upstream {
			rows, err := u.pool.QueryOwn(ctx, "SELECT 1 FROM pg_catalog.pg_database WHERE datname = $1", at.Database)
			return err != nil || len(rows) > 0
		}
	}
	return true
}

// expel returns once all other processes have ended.
func (n *node) expel(ctx context.Context) error {
	if roll, _ := upgrade.Ask[any](ctx, n.process, upgrade.Question{Topic: upgrade.RollTopic}, nil); len(roll) == 0 || roll[0].PID != os.Getpid() {
		return errOvertaken // the commands would reach a newer process too
	}
	n.log.Warn("ending the older processes, since one is of a version that cannot follow this one's primary or settings")
	for _, command := range []string{"FINISH UPGRADE", "PAUSE"} {
		if _, err := n.admin.Order(ctx, command); err != nil {
			return err
		}
	}
	for ; ; time.Sleep(20 * time.Millisecond) {
		if n.follows() {
			return errOvertaken
		} else if left, err := n.admin.Order(ctx, "SHOW VERSION"); len(left) == 0 {
			return err
		}
	}
}
