package main

import (
	"context"
	"sync"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/front/auth"
	"github.com/pgcarpool/pgcarpool/internal/operate/config"
	"github.com/pgcarpool/pgcarpool/internal/session"
)

// alias is the clients that have asked for one, so that they can be ended when an upgrade changes it.
type alias struct {
	diverted context.Context
	divert   context.CancelFunc
	reset    chan struct{} // closed once any client that has not left has been reset
	serving  sync.RWMutex  // each client holds it for reading
}

func newAlias() *alias {
	a := &alias{reset: make(chan struct{})}
	a.diverted, a.divert = context.WithCancel(context.Background())
	context.AfterFunc(a.diverted, func() { time.AfterFunc(session.KillLimit+time.Second, func() { close(a.reset) }) })
	return a
}

func aliasesOf(routes config.Routes) map[string]*alias {
	aliases := map[string]*alias{}
	for name, to := range routes.Listed {
		if name != to.Database {
			aliases[name] = newAlias()
		}
	}
	return aliases
}

// enter returns nil if the client may not be served. A nil alias stands for a database's own name.
func (a *alias) enter(c *auth.Client) (leave func()) {
	if a == nil {
		return func() {}
	}
	if a.serving.RLock(); a.diverted.Err() != nil {
		a.serving.RUnlock()
		return nil
	}
	stop := context.AfterFunc(a.diverted, c.Evict)
	return func() {
		stop()
		a.serving.RUnlock()
	}
}

// await returns once a diverted alias has no client. The session of one that has been reset may last for as long as its row's flush.
func (a *alias) await() {
	left := make(chan struct{})
	go func() {
		a.serving.Lock()
		defer a.serving.Unlock()
		close(left)
	}()
	select {
	case <-left:
	case <-a.reset:
	}
}

func (n *node) serveSession(ctx context.Context, c *auth.Client) {
	if leave := n.aliases[c.Name].enter(c); leave != nil {
		defer leave()
		n.upstreams[c.Upstream].sessions.Serve(ctx, c)
	}
}

func (n *node) serveReplication(ctx context.Context, c *auth.Client) (orderly bool) {
	leave := n.aliases[c.Name].enter(c)
	if leave == nil {
		return false
	}
	defer leave()
	return n.upstreams[c.Upstream].relay.Serve(ctx, c)
}
