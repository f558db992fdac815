package upgrade

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"sync"
	"time"
)

// Question is a call to all of a node's processes that serve clients.
type Question struct {
	Topic  string
	Others bool          // leave out the one that asks
	Steers bool          // it changes what a new process inherits, so no upgrade may overtake it
	Within time.Duration // after which an answer is an error; zero is no limit
}

// Answer is that of one process.
type Answer[Reply any] struct {
	PID     int
	Reply   Reply
	Failure string
}

// Unknown reports whether the process is of a version that lacks the topic.
func (a Answer[Reply]) Unknown() bool { return a.Failure == "404 page not found" }

type rawAnswer = Answer[json.RawMessage]

type envelope struct {
	Question
	Request json.RawMessage
}

// Handle has a process answer a topic.
func Handle[Request, Reply any](p *Process, topic string, answer func(context.Context, Request) (Reply, error)) {
	handle(p.topics, topic, answer)
	p.direct.Store(topic, func(ctx context.Context, request any) (Reply, error) {
		typed, _ := request.(Request) // nil is the zero value
		return answer(ctx, typed)
	})
}

// Ask returns the answers, the newest process's first. One that ends meanwhile has none.
func Ask[Reply any](ctx context.Context, p *Process, q Question, request any) ([]Answer[Reply], error) {
	if answers, alone := askItself[Reply](ctx, p, q, request); alone {
		return answers, nil
	}
	encoded, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	answers, err := call[[]Answer[Reply]](ctx, p.link, "ask", envelope{q, encoded})
	for _, a := range answers {
		p.Meet(a.PID)
	}
	return answers, err
}

// askItself spares a process that is the whole node two calls.
func askItself[Reply any](ctx context.Context, p *Process, q Question, request any) (_ []Answer[Reply], alone bool) {
	if q.Steers {
		p.steering.RLock()
		defer p.steering.RUnlock()
	}
	answer, known := p.direct.Load(q.Topic)
	if alone = known && p.alone.Load(); !alone || q.Others {
		return nil, alone
	}
	reply, err := answer.(func(context.Context, any) (Reply, error))(ctx, request)
	if err != nil {
		return []Answer[Reply]{{PID: os.Getpid(), Failure: err.Error()}}, true
	}
	return []Answer[Reply]{{PID: os.Getpid(), Reply: reply}}, true
}

// outwait locks out the questions that steer. A plain Lock would keep a RESUME from reaching the PAUSE that it waits for.
func outwait(steering *sync.RWMutex) error {
	for began := time.Now(); !steering.TryLock(); time.Sleep(time.Millisecond) {
		if time.Since(began) > steeringLimit {
			return errors.New("a command of the console has yet to return")
		}
	}
	return nil
}

func (k *keeper) ask(ctx context.Context, from *member, q envelope) []rawAnswer {
	k.steering.RLock() // so a process that has just begun to accept is among them
	asked := k.those(func(m *member) bool { return m.serves && (m != from || !q.Others) })
	if q.Steers {
		defer k.steering.RUnlock()
	} else {
		k.steering.RUnlock()
	}
	if q.Within > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, q.Within)
		defer cancel()
	}
	slices.Reverse(asked)
	answers := make([]rawAnswer, len(asked))
	var calls sync.WaitGroup
	for i, m := range asked {
		calls.Go(func() { answers[i] = m.answer(ctx, q) })
	}
	calls.Wait()
	return slices.DeleteFunc(answers, func(a rawAnswer) bool { return a.PID == 0 })
}

// answer is zero if the member has ended.
func (m *member) answer(ctx context.Context, q envelope) rawAnswer {
	reply, err := call[json.RawMessage](ctx, m.link, q.Topic, q.Request)
	if err == nil {
		return rawAnswer{PID: m.pid, Reply: reply}
	}
	if _, refused := errors.AsType[refusal](err); !refused {
		select {
		case <-m.gone:
			return rawAnswer{}
		case <-ctx.Done():
		}
	}
	return rawAnswer{PID: m.pid, Failure: err.Error()}
}
