package auth

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgcarpool/pgcarpool/internal/pg/password"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// authenticate returns what the client was admitted on.
func (a *attempt) authenticate(ctx context.Context, login backend.Login, console bool) (findings, error) {
	allowed := a.policy.rulesFor(a.realm.db, a.balanced).match(a.origin)
	if allowed == reject {
		return findings{}, a.rejection()
	}
	var remembered *findings
	if console {
		defer a.realm.db.CheckConsole(login.User)()
		remembered = a.realm.console.recall(login.User)
	}
	down := console && a.realm.db.Down()
	if remembered != nil && down {
		found, err := a.examine(ctx, remembered, login, allowed)
		found.at = remembered.at
		return found, err
	}
	if console {
		if judge := a.inOutage(ctx, login.User); judge != nil {
			found, err := a.examine(ctx, judge, login, allowed)
			if c, ok := judge.(configured); ok { // the client's keys have the node's own salt, which the database would refuse later
				found.secret = c.secret
			}
			return found, err
		}
	}
	live, err := a.realm.live.since(ctx, login, a.arrived)
	switch {
	case err != nil && remembered != nil: // the database has only just gone, or refuses the proxy's own login
		return a.examine(ctx, secondOpinion{remembered, a.realm, err}, login, allowed)
	case err != nil && console && !down && a.realm.db.Down(): // this very login has found the outage
		return a.authenticate(ctx, login, console)
	case err != nil:
		return findings{}, err
	}
	var judge authority = live
	if kind := a.origin.replication; kind != backend.NoReplication {
		judge = replicationAuthority{live, kind}
	} else if remembered != nil {
		judge = orRemembered{live, remembered, a.realm.db}
	}
	found, err := a.examine(ctx, judge, login, allowed)
	found.stamp = live.stamp
	if refusal, ok := errors.AsType[*backend.Refusal](err); ok && refusal.Late {
		a.queue(&pgproto3.AuthenticationOk{})
	}
	if err == nil && console {
		a.realm.console.keep(login.User, found)
	} else if last := a.realm.console.recall(login.User); last != nil && (keepsOut(err) || err == nil && found.secret != last.secret) {
		a.realm.revoked(ctx, login.User, last) // which forgets it
	}
	return found, err
}

// examine decides on a login, and returns what the decision rested on.
func (a *attempt) examine(ctx context.Context, judge authority, login backend.Login, allowed method) (found findings, err error) {
	found.system, found.at = a.realm.db.System(), time.Now()
	if allowed == byCertificate {
		return a.examineCertified(ctx, judge, login, found)
	}
	admission, err := judge.try(ctx, login)
	found.take(admission)
	var withheld error
	if refusal, ok := errors.AsType[*backend.Refusal](err); ok && refusal.Late {
		// The database has admitted the proxy, and has said more than a stranger may hear yet.
		found.asked, withheld = cmp.Or(refusal.Method, backend.Trust), err
	} else if err != nil {
		return found, err
	}
	if allowed == byNearness && admission.Identified {
		allowed = byPassword
	}
	trusted := found.asked == backend.Trust && allowed >= byTrust
	if a.realm.live.query != "" || found.asked != backend.Cleartext && (!trusted || allowed == byNearness) {
		if found.stored, err = judge.lookUp(ctx, login.User); err != nil {
			return found, err
		}
	}
	switch {
	case trusted && !found.stored.barred && (allowed == byTrust || !found.stored.needed):
		if allowed == byNearness {
			found.secret = password.Unset
		}
		return found, withheld
	case found.stored.available && found.asked != backend.Cleartext:
		found.secret, err = a.challenge(found, allowed)
	default:
		if found.secret, err = a.askPassword(found.asked, allowed); err == nil && found.stored.barred {
			err = password.ErrWrong
		}
	}
	if err == nil {
		login.Secret = found.secret
		admission, err = judge.try(ctx, login)
		found.defaults, found.warnings = admission.Defaults, admission.Warnings
		if admission.Method == backend.Trust && (!found.stored.available || found.asked == backend.Cleartext) {
			err = password.ErrWrong // the database has begun to trust the proxy, so nobody checked it
		}
	}
	if found.stored.recalled && errors.Is(err, password.ErrWrong) {
		err = errUnchecked
	} else if wrongPassword(err) {
		err = wire.Fatalf("28P01", `password authentication failed for user "%s"`, login.User)
	}
	return found, err
}

// keepsOut reports whether a login has failed for its role or its password, and not only for now.
func keepsOut(err error) bool {
	e, ok := errors.AsType[*wire.Error](err)
	return ok && (&backend.Refusal{Err: e}).Bars()
}

func wrongPassword(err error) bool {
	e, ok := errors.AsType[*wire.Error](err)
	return ok && e.Code == "28P01" || errors.Is(err, password.ErrWrong)
}

// challenge has the client prove the stored password without sending it.
func (a *attempt) challenge(found findings, allowed method) (backend.Secret, error) {
	verifier := found.stored.verifier
	if verifier.IsMD5() && found.asked != backend.SCRAM && allowed >= byMD5 {
		return a.md5(verifier)
	}
	if !verifier.IsSCRAM() {
		// A real salt is the same on every node and after a restart, so the decoy's comes from the cluster if it can.
		verifier = password.Decoy([]byte(cmp.Or(a.realm.db.System(), a.gate.decoyKey)), a.origin.user, found.stored.iterations)
	}
	return a.scram(verifier)
}

// askPassword asks for the password itself, where that is safe and the database will check it.
func (a *attempt) askPassword(asked backend.Method, allowed method) (backend.Secret, error) {
	e := wire.Fatalf("28000", `the proxy cannot check the password of user "%s" on this connection`, a.origin.user)
	switch {
	case asked == backend.Trust:
		e.Detail = "The database asks the proxy for no password, and the proxy may not read stored passwords."
		e.Hint = "Make the database ask for one, give the proxy --auth-query, or trust this client in --hba-file."
	case allowed < byPassword:
		e.Detail = "It would have to be sent as text, which the proxy's host rules forbid."
		e.Hint = "Give the proxy --auth-query, or allow the method password in --hba-file."
	case !a.origin.encrypted && !a.origin.address.IsLoopback():
		e.Detail = "It would have to be sent as text, and the connection is not encrypted."
		e.Hint = "Connect with TLS (the proxy needs --tls-cert), or give the proxy --auth-query."
	default:
		return a.cleartext()
	}
	return backend.Secret{}, e
}

func (a *attempt) rejection() error {
	database, encryption := a.origin.database, "no encryption"
	if a.origin.replication == backend.Physical {
		database = "replication"
	}
	if a.origin.encrypted {
		encryption = "SSL encryption"
	}
	return wire.Fatalf("28000", `the proxy's host rules reject host "%s", user "%s", database "%s", %s`,
		a.origin.host(), a.origin.user, database, encryption)
}
