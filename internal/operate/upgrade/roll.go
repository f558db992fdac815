package upgrade

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
)

// RollTopic only asks a process to answer.
const RollTopic = "roll"

// roll is the processes that this one has known, and has not found to have ended.
type roll struct {
	known sync.Map // by process ID

	calling sync.Mutex
	losses  atomic.Int32
}

// Meet notes processes of the node. Ask does that for those which answer.
func (p *Process) Meet(pids ...int) {
	for _, pid := range pids {
		p.roll.known.Store(pid, none{})
	}
}

// Known returns what Meet has noted, and CallRoll has not missed.
func (p *Process) Known() (pids []int) {
	for pid := range p.roll.known.Range {
		pids = append(pids, pid.(int))
	}
	return pids
}

// Losses returns how often CallRoll has missed a process.
func (p *Process) Losses() int32 { return p.roll.losses.Load() }

// CallRoll puts a topic to all processes, if one has ended since the last call.
func (p *Process) CallRoll(ctx context.Context, topic string) error {
	p.roll.calling.Lock()
	defer p.roll.calling.Unlock()
	missing := p.Known()
	answers, err := Ask[any](ctx, p, Question{Topic: RollTopic}, nil)
	missing = slices.DeleteFunc(missing, func(pid int) bool {
		return slices.ContainsFunc(answers, func(a Answer[any]) bool { return a.PID == pid })
	})
	if err != nil || len(missing) == 0 {
		return err
	} else if _, err := Ask[any](ctx, p, Question{Topic: topic}, nil); err != nil {
		return err
	}
	for _, pid := range missing {
		p.roll.known.Delete(pid)
	}
	p.roll.losses.Add(1)
	return nil
}
