package main

import (
	"context"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/operate/upgrade"
	"github.com/pgcarpool/pgcarpool/internal/session/signal"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
	"github.com/pgcarpool/pgcarpool/internal/upstream/primary"
	"github.com/pgcarpool/pgcarpool/internal/upstream/share"
)

// What an upstream asks of its namesakes in the node's other processes. Its name follows the topic.
const (
	signalTopic = "signal-"
	yieldTopic  = "yield-"
	secretTopic = "secret-"
	holdsTopic  = "holds-"
)

// signalRequest only finds its client, if it neither cancels nor kills.
type signalRequest struct {
	PID          uint32
	Cancel, Kill bool
	Role         string // that the client had when it was found
}

type signalReply struct {
	Instances []string
	PID       uint32
	Role      string
}

// askKin returns the replies that come in time.
func askKin[Reply any](ctx context.Context, p *upgrade.Process, topic string, request any) (replies []Reply) {
	answers, _ := upgrade.Ask[Reply](ctx, p, upgrade.Question{Topic: topic, Others: true, Within: cancelLimit}, request) // then there are none
	for _, a := range answers {
		replies = append(replies, a.Reply)
	}
	return replies
}

func (u *upstream) joinKin(p *upgrade.Process, all []*upstream) {
	var hosts []*primary.Upstream
	for _, sibling := range all {
		hosts = append(hosts, sibling.hosts)
	}
	u.siblings = all
	u.hosts.SetSiblings(hosts)
	u.pool.Node().SetSiblings(u.instances())
	upgrade.Handle(p, yieldTopic+u.name, func(_ context.Context, plea pool.Plea) (bool, error) { return u.pool.Yield(plea), nil })
	u.pool.SetKin(func(ctx context.Context, plea pool.Plea) bool {
		return slices.Contains(askKin[bool](ctx, p, yieldTopic+u.name, plea), true)
	})
	upgrade.Handle(p, secretTopic+u.name, func(_ context.Context, a pool.Accepted) (struct{}, error) {
		u.pool.Hear(a)
		return struct{}{}, nil
	})
	u.pool.SetHerald(func(ctx context.Context, a pool.Accepted) { askKin[struct{}](ctx, p, secretTopic+u.name, a) })
	upgrade.Handle(p, holdsTopic+u.name, func(context.Context, any) (share.Holdings, error) { return u.pool.Holdings(), nil })
	u.kinHoldings = func() []share.Holdings {
		return askKin[share.Holdings](context.Background(), p, holdsTopic+u.name, nil)
	}
	upgrade.Handle(p, signalTopic+u.name, u.takeSignal)
	u.sessions.Kin = func(ctx context.Context, pid uint32) (target *signal.Target, instances []string) {
		target, instances = u.target(pid), u.instances()
		for _, reply := range askKin[signalReply](ctx, p, signalTopic+u.name, signalRequest{PID: pid}) {
			send := func(kill bool) func() {
				return func() {
					askKin[signalReply](context.Background(), p, signalTopic+u.name, signalRequest{pid, !kill, kill, reply.Role})
				}
			}
			if instances = append(instances, reply.Instances...); reply.Role != "" {
				target = &signal.Target{Role: reply.Role, Cancel: send(false), Kill: send(true)}
			}
		}
		return target, instances
	}
}

func (u *upstream) takeSignal(_ context.Context, r signalRequest) (signalReply, error) {
	reply := signalReply{Instances: u.instances()}
	if target := u.target(r.PID); target != nil {
		if reply.Role = target.Role; r.Role == target.Role && r.Kill {
			target.Kill()
		} else if r.Role == target.Role && r.Cancel {
			target.Cancel()
		}
	}
	return reply, nil
}

// instances returns this process's names in any census. Several of its upstreams may lead to one server.
func (u *upstream) instances() (all []string) {
	for _, sibling := range u.siblings {
		all = append(all, sibling.pool.Node().Instance())
	}
	return all
}

// target finds a client of this process, by any upstream that has the same server.
func (u *upstream) target(pid uint32) *signal.Target {
	for _, sibling := range u.siblings {
		if t := sibling.sessions.Target(pid); t != nil && sibling.hosts.Primary() == u.hosts.Primary() {
			return t
		}
	}
	return nil
}
