package upgrade

import (
	"context"
	"os"
	"slices"
	"sync"
	"sync/atomic"
)

// RollTopic only asks a process to answer.
const RollTopic = "roll"

// FarewellTopic takes the ID of a process that is about to end, and leaves no work behind.
const FarewellTopic = "farewell"

// roll is the processes that this one has known, and has not found to have ended.
type roll struct {
	known sync.Map // by process ID: whether it has said farewell

	calling sync.Mutex
	losses  atomic.Int32
}

// Meet notes processes of the node. Ask does that for those which answer.
func (p *Process) Meet(pids ...int) {
	for _, pid := range pids {
		p.roll.known.LoadOrStore(pid, false)
	}
}

// Known returns what Meet has noted, and CallRoll has not missed.
func (p *Process) Known() (pids []int) {
	for pid := range p.roll.known.Range {
		pids = append(pids, pid.(int))
	}
	return pids
}

// hearFarewell keeps the end of a process from counting as a loss.
func (p *Process) hearFarewell(_ context.Context, pid int) (any, error) {
	p.roll.known.Store(pid, true)
	return nil, nil
}

// Losses returns how often CallRoll has missed a process.
func (p *Process) Losses() int32 { return p.roll.losses.Load() }

// CallRoll puts a topic to all processes, if one has ended without a farewell since the last call.
func (p *Process) CallRoll(ctx context.Context, topic string) error {
	p.roll.calling.Lock()
	defer p.roll.calling.Unlock()
	missing := p.Known()
	answers, err := Ask[any](ctx, p, Question{Topic: RollTopic}, nil)
	answered := func(pid int) bool {
		return slices.ContainsFunc(answers, func(a Answer[any]) bool { return a.PID == pid })
	}
	if err != nil || !answered(os.Getpid()) { // one that is still starting would not hear the topic
		return err
	}
	missing = slices.DeleteFunc(missing, func(pid int) bool { return answered(pid) || p.roll.known.CompareAndDelete(pid, true) })
	if len(missing) == 0 {
		return nil
	} else if _, err := Ask[any](ctx, p, Question{Topic: topic}, nil); err != nil {
		return err
	}
	for _, pid := range missing {
		p.roll.known.Delete(pid)
	}
	p.roll.losses.Add(1)
	return nil
}
