package upgrade

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"
)

// While a node is several processes, each states its claims ten times a second, and is given its shares. Room goes to
// one process only after another has shown that it has given it up.

const (
	claimInterval = 100 * time.Millisecond
	roomLimit     = 15 * time.Second // for which a new process waits for room

	fading   = 0.95 // of remembered demand, with each claim
	contrast = 1.5  // room moves only to where it is wanted this much more, since each move costs a login
	mostMove = 4    // with each claim
)

// Claim is what a process needs of something that the node has a limit for.
type Claim struct {
	Limit  int // of the node; zero is none, and then nothing is divided
	Holds  int // or may come to hold under its present share
	Least  int // with less it cannot serve its clients
	Demand int // in use or waited for
}

// Share is a process's part.
type Share struct {
	Granted   int // zero if there is no limit
	Elsewhere int // what the other processes hold
}

// Claims go by the name of what is limited.
type Claims map[string]Claim

// Shares have the names of all processes' claims. They are nil for a process that is the whole node.
type Shares map[string]Share

// stake is a member's part in the division.
type stake struct {
	claims Claims // nil until it has stated them
	parts  map[string]*part
}

type part struct {
	Claim
	wish            float64 // its recent demand
	target, granted int
}

func (p *part) pressure(room int) float64 { return (p.wish + 1) / float64(room) }

type admission struct {
	Seat   int
	Shares Shares
}

// admit waits until the others have made room for a new process.
func (k *keeper) admit(ctx context.Context, m *member, claims Claims) (admission, error) {
	k.tell("divide", nil)
	ctx, cancel := context.WithTimeout(ctx, roomLimit)
	defer cancel()
	for ; ; time.Sleep(claimInterval / 4) {
		shares, lacking := k.share(m, claims), ""
		for name, claim := range claims {
			if claim.Limit > 0 && shares[name].Granted < claim.Least {
				lacking = name
			}
		}
		switch claim := claims[lacking]; {
		case lacking == "" || shares == nil:
			return admission{m.seat, shares}, nil
		case ctx.Err() != nil || claim.Limit < 2*claim.Least:
			return admission{}, fmt.Errorf("%s: a new process needs %d of the %d, and the running ones cannot spare them; raise it, or end older processes with FINISH UPGRADE",
				lacking, claim.Least, claim.Limit)
		}
	}
}

func (k *keeper) share(m *member, claims Claims) Shares {
	k.mu.Lock()
	defer k.mu.Unlock()
	select {
	case <-m.gone: // this claim was on its way
		return nil
	default:
	}
	if len(k.members) == 1 {
		m.stake = stake{}
		return nil
	}
	var all []*stake
	for _, other := range k.members {
		all = append(all, &other.stake)
	}
	return m.claim(claims, all)
}

// claim returns the shares of s, which is among all. The last of those is the newest, and its limits count.
func (s *stake) claim(claims Claims, all []*stake) Shares {
	s.claims = claims
	limits := map[string]int{}
	for _, other := range all {
		for name, claim := range other.claims {
			limits[name] = claim.Limit
		}
	}
	unknown := slices.ContainsFunc(all[:len(all)-1], func(other *stake) bool { return other.claims == nil })
	shares := Shares{}
	for name, limit := range limits {
		var parts []*part
		var elsewhere, reserved int
		for _, other := range all {
			p := other.part(name)
			if parts = append(parts, p); other != s {
				elsewhere += max(p.Holds, p.granted)
				reserved += max(p.Holds, p.granted, p.Least)
			}
		}
		own, newest := s.part(name), parts[len(parts)-1]
		own.wish, newest.Least = max(float64(own.Demand), own.wish*fading), max(newest.Least, 1) // any client may come
		if limit == 0 {
			own.granted = 0
		} else if !unknown {
			divide(limit, parts)
			own.granted = min(own.target, max(own.granted, own.Holds, limit-reserved))
		}
		shares[name] = Share{Granted: max(own.granted, min(limit, 1)), Elsewhere: elsewhere}
	}
	return shares
}

func (s *stake) part(name string) *part {
	if s.parts == nil {
		s.parts = map[string]*part{}
	}
	if s.parts[name] == nil {
		s.parts[name] = &part{target: s.claims[name].Holds}
	}
	s.parts[name].Claim = s.claims[name]
	return s.parts[name]
}

// divide sets the targets. They add up to the limit, unless the least that the parts need is more.
func divide(limit int, parts []*part) {
	free := limit
	for _, p := range parts {
		if p.target = max(p.target, p.Least); p.Least == 0 { // it has no use for any
			p.target = 0
		}
		free -= p.target
	}
	parts = slices.DeleteFunc(slices.Clone(parts), func(p *part) bool { return p.target == 0 })
	taker := func() *part {
		return slices.MaxFunc(parts, func(a, b *part) int { return cmp.Compare(a.pressure(a.target+1), b.pressure(b.target+1)) })
	}
	giver := func() (least *part) {
		for _, p := range parts {
			if p.target > p.Least && (least == nil || p.pressure(p.target-1) < least.pressure(least.target-1)) {
				least = p
			}
		}
		return least
	}
	for from := giver(); from != nil && free < 0; from = giver() {
		from.target--
		free++
	}
	for ; free > 0; free-- {
		taker().target++
	}
	for range mostMove {
		if from, to := giver(), taker(); from != nil && to.pressure(to.target+1) > contrast*from.pressure(from.target-1) {
			from.target--
			to.target++
		}
	}
}
