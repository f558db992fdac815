package primary

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// DialOptions are the particulars of one dial.
type DialOptions struct {
	Params  settings.Set // further startup parameters
	Paused  bool         // see Orders
	Patient bool         // it is for connected clients, who wait out a failover
}

// ErrDemoted matches a dial's error if the primary still runs, but may no longer be used.
var ErrDemoted = errors.New("no longer the primary")

type demoted struct{ error }

func (d demoted) Unwrap() []error { return []error{d.error, ErrDemoted} }

var errFence = errors.New("the primary refuses the proxy's own login too, so it may have been fenced")

// Dial logs in to the primary, with the login's present defaults.
func (u *Upstream) Dial(ctx context.Context, login backend.Login, kind backend.Kind) (*backend.Conn, error) {
	c, err := u.DialWith(ctx, login, kind, DialOptions{})
	return c, abandoned(err)
}

// DialWith logs in at the primary's host, and calls the roll unless that settles it. It starts again if another dial meanwhile
// finds the primary elsewhere. If the error is a *backend.Unanswered, the caller must await it.
func (u *Upstream) DialWith(ctx context.Context, login backend.Login, kind backend.Kind, options DialOptions) (*backend.Conn, error) {
	for {
		u.mu.Lock()
		tenure := u.tenure
		u.mu.Unlock()
		attempt, stop := context.WithCancel(ctx)
		detach := context.AfterFunc(tenure, stop) // the old primary's host may never answer
		c, err := u.dialOnce(attempt, u.newRoll(caller{login, kind, options.Params}, options.Paused))
		if options.Patient && kind != backend.Own && u.refusesAll(attempt, err) {
			err = errFence
		}
		if err == nil && kind == backend.Own {
			brief, cancel := context.WithTimeout(ctx, u.Config().ConnectTimeout) // this very dial may have ended the tenure
			u.listen(brief, c)
			cancel()
		}
		detach()
		stop()
		if err == nil || isUnanswered(err) || tenure.Err() == nil || ctx.Err() != nil {
			return c, err
		}
	}
}

func (u *Upstream) dialOnce(ctx context.Context, r *roll) (*backend.Conn, error) {
	own, first := r.by.kind == backend.Own, &r.answers[0]
	if first.Address == r.primary && (!own || !u.silent.Load()) { // one that has been silent so long gets no head start
		*first = u.visit(ctx, r.primary, r.by)
		away := own && time.Since(u.Memory().Alive) > 2*scoutInterval && u.chooses() // so the node has not watched the other hosts either
		if first.conn != nil && !away && u.admit(*first) || isUnanswered(first.err) || backend.IsLoginRefusal(first.err) && !own {
			return first.conn, first.err
		}
	}
	defer r.close()
	r.call(ctx)
	if i := slices.IndexFunc(r.answers, func(a answer) bool { return isUnanswered(a.err) }); i >= 0 {
		return nil, r.answers[i].err
	}
	return r.conclude(ctx)
}

func isUnanswered(err error) bool {
	_, late := errors.AsType[*backend.Unanswered](err)
	return late
}

func abandoned(err error) error {
	if late, ok := errors.AsType[*backend.Unanswered](err); ok {
		late.Abandon()
	}
	return err
}

// refusesAll reports whether one of several hosts has shut out a client's login, and the proxy's own in the same way.
func (u *Upstream) refusesAll(ctx context.Context, err error) bool {
	r, refused := errors.AsType[*backend.Refusal](err)
	if !refused || !u.Lists(u.Primary()) || len(u.Hosts()) == 1 || r.Err.Code != "28000" && r.Err.Code != "55000" {
		return false
	}
	a := u.visit(ctx, u.Primary(), u.ownCaller())
	if a.conn != nil {
		a.conn.Quit()
	}
	return wire.HasCode(a.err, r.Err.Code) || ctx.Err() != nil // as when the node has moved meanwhile
}

// deputy is a host that takes no writes, and has accepted the proxy's own login in the latest roll call.
type deputy struct {
	address string
	current bool // it has applied all that the node has seen, and so any change of a role
}

// deputyAmong returns the best, or nil.
func (m Memory) deputyAmong(answers []answer) (best *deputy) {
	for _, a := range answers {
		if (a.State == Standby || a.State == ReadOnly) && m.isHome(a.Place) && (best == nil || !best.current) {
			best = &deputy{a.Address, m.hasAllSeen(a.Report) || a.Started == m.Started}
		}
	}
	return best
}

func (m Memory) hasAllSeen(standby Report) bool {
	at, c := m.applied(standby), m.Seen
	return c.Horizon != 0 && (at.reaches(c.Position) || at.reaches(Position{c.Timeline, c.floor() + 1}) && standby.Outcomes.of(c.Horizon-1) == committed)
}

// Deputy returns a host that can judge a login while there is no primary, or "". One that is behind knows only the proxy's own password.
func (u *Upstream) Deputy(own bool) (address string) {
	if d := u.deputy.Load(); d != nil && (own || d.current) {
		return d.address
	}
	return ""
}

// Candidate returns the host that the latest Objection was about, or "". It has accepted the proxy's own login.
func (u *Upstream) Candidate() string {
	if address := u.candidate.Load(); address != nil {
		return *address
	}
	return ""
}

// DialCandidate logs in at either, and leaves the node where it is.
func (u *Upstream) DialCandidate(ctx context.Context, address string, login backend.Login, kind backend.Kind) (*backend.Conn, error) {
	c, err := u.DialAt(ctx, address, login, kind, settings.Set{}, func(*backend.Conn) error { return nil })
	return c, abandoned(err)
}

// failure says why a roll call has come to nothing. A refusal may be a standby's, so it counts only if nothing else explains.
func (r *roll) failure(choice Choice) error {
	var refused, failures error
	demotes := choice.Memory.Contested && r.primary != ""
	for _, a := range r.answers {
		switch atPrimary := a.Address == r.primary; {
		case a.err == nil:
		case backend.IsLoginRefusal(a.err) && atPrimary && !demotes: // its clients may still get in
			return a.err
		case backend.IsLoginRefusal(a.err) && choice.Objection == nil:
			refused = a.err
		case a.answers() && choice.Objection != nil && !atPrimary:
		default:
			demotes = demotes || atPrimary && errors.Is(a.err, backend.ErrNotPrimary)
			if failure := fmt.Errorf("%s: %w", a.Address, a.err); failures == nil {
				failures = failure
			} else {
				failures = fmt.Errorf("%w; %w", failures, failure)
			}
		}
	}
	switch {
	case choice.Objection != nil && failures != nil:
		failures = fmt.Errorf("%w (%s)", choice.Objection, failures.Error())
	case choice.Objection != nil:
		failures = choice.Objection
	case refused != nil && (r.primary == "" || failures == nil):
		return refused
	case failures == nil:
		failures = errors.New("no host that answers may be used")
	}
	if demotes {
		return demoted{failures}
	}
	return failures
}
