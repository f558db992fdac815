// Package advise estimates what a node would do for a cluster's present work. It writes nothing.
//
// It decides nothing about a statement by itself: the merge engine says whether one merges, and the sessions'
// proof whether its client would keep a backend.
package advise

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/merge"
	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/session/options"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
	"github.com/pgcarpool/pgcarpool/internal/upstream/primary"
)

// Adviser has the parts of a node that serves no client.
type Adviser struct {
	Upstream *primary.Upstream
	Pool     *pool.Pool
	Engine   *merge.Engine
	Settings settings.Set // that clients are taken to have
	Vouched  []string     // plain-functions
	Convoy   options.Convoy
	Roles    []string      // that the URL's role takes, and whose statements are tried too
	Top      int           // how many statements are judged
	Watch    time.Duration // for how long sessions are sampled
}

// Run reads the statistics and judges the costliest statements.
func (a Adviser) Run(ctx context.Context) (*Report, error) {
	conn, err := a.Upstream.Dial(ctx, a.Upstream.Own(), backend.Own)
	if err != nil {
		return nil, fmt.Errorf("log in to the database: %w", err)
	}
	defer conn.Quit()
	if err := a.vetRoles(ctx, conn); err != nil {
		return nil, err
	}
	r, err := readStatistics(ctx, conn)
	if err != nil {
		return nil, err
	}
	if err := r.watch(ctx, conn, a.Watch); err != nil {
		return nil, fmt.Errorf("watch the sessions: %w", err)
	}
	r.price()
	slices.SortFunc(r.statements, func(a, b *statement) int { return cmp.Compare(b.cost, a.cost) })
	a.judge(ctx, r.statements)
	for _, st := range r.statements {
		if st.owner != "" && !st.byValues {
			r.owning[st.login()] = true
		}
	}
	return r, ctx.Err()
}
