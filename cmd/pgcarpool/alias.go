package main

import (
	"context"
	"sync"

	"github.com/pgcarpool/pgcarpool/internal/front/auth"
	"github.com/pgcarpool/pgcarpool/internal/operate/config"
)

// alias is the clients that have asked for one, so that they can be ended when an upgrade changes it.
type alias struct {
	diverted context.Context
	divert   context.CancelFunc
	serving  sync.RWMutex // each client holds it for reading
}

func aliasesOf(routes config.Routes) map[string]*alias {
	aliases := map[string]*alias{}
	for name, to := range routes.Listed {
		if name != to.Database {
			aliases[name] = new(alias)
			aliases[name].diverted, aliases[name].divert = context.WithCancel(context.Background())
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

// await returns once a diverted alias has no client.
func (a *alias) await() {
	a.serving.Lock()
	defer a.serving.Unlock()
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
