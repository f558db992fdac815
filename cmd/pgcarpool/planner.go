package main

import (
	"context"
	"fmt"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pgcarpool/pgcarpool/internal/merge"
	"github.com/pgcarpool/pgcarpool/internal/operate/config"
	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
	"github.com/pgcarpool/pgcarpool/internal/upstream/primary"
)

// asClient has the flags of the commands that judge a client's statements.
type asClient struct {
	config.Config
	Set map[string]string `mapsep:"none" placeholder:"NAME=VALUE" help:"A setting of the client's session, such as search_path or role. May be repeated."`
}

func (cmd *asClient) settings() settings.Set {
	settings := settings.Set{}.With("client_encoding", "UTF8")
	for name, value := range cmd.Set {
		settings = settings.With(name, value)
	}
	return settings
}

// planner is the engine that a node would run for its default upstream.
type planner struct {
	hosts  *primary.Upstream
	pool   *pool.Pool
	engine *merge.Engine
}

func (cmd *asClient) open(ctx context.Context) (p planner, err error) {
	log, metrics := errorLog(&cmd.Config), prometheus.NewRegistry()
	if p.hosts, err = primary.NewUpstream(cmd.Backend, log); err != nil {
		return p, err
	}
	// The pool would wait for a database that is down.
	probe, err := p.hosts.Dial(ctx, p.hosts.Own(), backend.Own)
	if err != nil {
		return p, fmt.Errorf("log in to the database: %w", err)
	}
	probe.Quit()
	if p.pool, err = pool.New(cmd.Pool, p.hosts, metrics, log); err != nil {
		return p, err
	}
	p.engine = merge.New(cmd.Merge, p.pool, metrics, log)
	p.engine.SetMergingOff(cmd.Admin.MergingOff())
	return p, nil
}

func (p planner) close() {
	p.engine.Close()
	p.pool.Close()
}
