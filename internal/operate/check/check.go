// Package check tests a node's settings against its machine and its database,
// before the node takes clients. It writes nothing.
package check

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pgcarpool/pgcarpool/internal/front/auth"
	"github.com/pgcarpool/pgcarpool/internal/front/listener"
	"github.com/pgcarpool/pgcarpool/internal/operate/config"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
	"github.com/pgcarpool/pgcarpool/internal/upstream/primary"
	"github.com/pgcarpool/pgcarpool/internal/upstream/share"
)

// Verdict grades a finding.
type Verdict string

// After a warning the node works, with the stated cost. After a failure it does
// not work, or cannot keep its promises.
const (
	OK      Verdict = "ok"
	Warning Verdict = "warning"
	Failed  Verdict = "FAILED"
)

// Finding is the result of one test.
type Finding struct {
	Verdict Verdict
	Subject string
	Text    string
}

// subject makes findings about one thing.
type subject string

func (s subject) is(verdict Verdict, format string, args ...any) Finding {
	return Finding{verdict, string(s), fmt.Sprintf(format, args...)}
}

// Run tests cfg as one of the given number of like nodes. Each upstream has its own limit on time.
func Run(cfg *config.Config, nodes int, limit time.Duration, log *slog.Logger) []Finding {
	findings := []Finding{openFiles(cfg), listeners(cfg)}
	for _, u := range cfg.Upstreams() {
		if len(cfg.Upstreams()) > 1 {
			findings = append(findings, subject("upstream").is(OK, "the next lines are about %s", u.Name))
		}
		ctx, cancel := context.WithTimeout(context.Background(), limit)
		findings = append(findings, oneUpstream(ctx, u, nodes, log)...)
		cancel()
	}
	return findings
}

func oneUpstream(ctx context.Context, cfg *config.Config, nodes int, log *slog.Logger) (findings []Finding) {
	upstream, err := primary.NewUpstream(cfg.Backend, log)
	if err != nil {
		return append(findings, subject("settings").is(Failed, "%v", err))
	}
	db, err := inspect(ctx, upstream)
	if errors.Is(err, primary.ErrNeedsOperator) {
		return append(findings, primaryChoice.is(Failed, "%v", err))
	} else if err != nil {
		return append(findings, subject("login").is(Failed, "%v", err))
	}
	findings = append(findings, db.login())
	if !db.standby && len(upstream.Hosts()) > 1 {
		findings = append(findings, db.hosts(upstream))
	}
	findings = append(findings, supplied(ctx, upstream, cfg.Backend.Supplied.RoleNames())...)
	findings = append(findings, logins(ctx, cfg, upstream, log)...)
	if !db.standby {
		findings = append(findings, db.durability(), db.checkpoints(), db.memory(), db.failover())
	}
	findings = append(findings, db.budget(nodes, cfg.Pool.MaxBackends))
	findings = append(findings, ownBackends(ctx, upstream, cfg.Session.OwnBackendRoles(), cmp.Or(cfg.Pool.MaxBackends, share.OfEach(db.Connections, nodes)))...)
	findings = append(findings, db.routes(cfg.Auth.Databases)...)
	return append(findings, eachDatabase(ctx, upstream, cfg.Session.PlainFunctions)...)
}

func openFiles(cfg *config.Config) Finding {
	const s subject = "open files"
	fit, err := listener.ClientsThatFit(cfg.Pool.MostBackends())
	switch {
	case err != nil:
		return s.is(Failed, "%v", err)
	case fit < cfg.Server.MaxClients:
		return s.is(Warning, "the limit allows %d clients, not max-clients (%d); raise it with ulimit -n or LimitNOFILE", fit, cfg.Server.MaxClients)
	}
	return s.is(OK, "the limit allows max-clients (%d)", cfg.Server.MaxClients)
}

func listeners(cfg *config.Config) Finding {
	const s subject = "listeners"
	web, err := net.ResolveTCPAddr("tcp", cfg.Admin.HTTP)
	if err != nil {
		return s.is(Failed, "http: %v", err)
	}
	finding := s.is(OK, "clients on %s, HTTP on %s", cfg.Server.Listen, cfg.Admin.HTTP)
	if !web.IP.IsLoopback() && cfg.Admin.Pprof {
		finding = s.is(Warning, "anyone who reaches %s can take profiles; turn pprof off", cfg.Admin.HTTP)
	}
	for _, address := range cfg.Server.Listen {
		switch clients, err := address.Resolve(); {
		case err != nil:
			return s.is(Failed, "listen: %v", err)
		case clients == nil: // a Unix socket
		case clients.Port != 0 && clients.String() == web.String():
			return s.is(Failed, "listen and http are both %s", clients)
		case !clients.IP.IsLoopback() && cfg.Auth.TLSCert == "":
			finding = s.is(Warning, "clients reach %s without encryption; set tls-cert and tls-key", address)
		}
	}
	return finding
}

// supplied tries the passwords that the node has by itself.
func supplied(ctx context.Context, upstream *primary.Upstream, roles []string) (findings []Finding) {
	const s subject = "roles' passwords"
	for _, role := range roles {
		if err := upstream.TrySupplied(ctx, role); err != nil {
			findings = append(findings, s.is(Failed, "%v", err))
		}
	}
	if len(roles) > 0 && len(findings) == 0 {
		return []Finding{s.is(OK, "each role in backend-password-roles has a password, and the database refuses none")}
	}
	return findings
}

const clientLogins subject = "clients' logins"

// logins tests the certificate, the host rules and the password look-up.
func logins(ctx context.Context, cfg *config.Config, upstream *primary.Upstream, log *slog.Logger) []Finding {
	const s = clientLogins
	metrics := prometheus.NewRegistry()
	backends, err := pool.New(cfg.Pool, upstream, metrics, log)
	if err != nil {
		return []Finding{s.is(Failed, "%v", err)}
	}
	defer backends.Close()
	gate, err := auth.NewGate(cfg.Auth, []auth.Upstream{{Config: cfg.Auth, DB: backends, Log: log}}, metrics, log)
	if err != nil {
		return []Finding{s.is(Failed, "%v", err)}
	}
	findings := []Finding{passwords(ctx, gate, cfg.Auth, upstream.Own().User)}
	for _, warning := range gate.Warnings() {
		findings = append(findings, s.is(Warning, "%s", warning))
	}
	return findings
}

func passwords(ctx context.Context, gate *auth.Gate, cfg auth.Config, user string) Finding {
	const s = clientLogins
	switch available, found, err := gate.CanLookUp(ctx); {
	case err != nil:
		return s.is(Failed, "auth-query: %v", err)
	case !available:
		return s.is(Warning, "role %q may not read pg_authid, so clients must send passwords as text, over TLS or loopback, and a loopback client needs none if the database trusts the proxy; set auth-query to allow SCRAM", user)
	case !found && cfg.Query != "":
		return s.is(Warning, "auth-query runs, but its last column holds no stored password for role %q; if that role has one and the query should find it, clients' passwords will be refused", user)
	}
	return s.is(OK, "stored passwords can be looked up, so clients can use SCRAM")
}
