package upgrade

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"time"
)

const (
	// Seats is how many processes a node can be at once.
	Seats = 16

	// addressesVariable tells a process that a keeper has started it, and on which addresses its sockets listen.
	addressesVariable = "_PGCARPOOL_SOCKETS"

	startLimit    = time.Minute
	steeringLimit = 10 * time.Second
	takeOverLimit = 10 * time.Second // for which new connections wait, if the new process hangs at that very moment
)

var errStopping = errors.New("the node is shutting down")

// upgrade starts the binary that is now at the node's path, and returns once that accepts the connections.
func (k *keeper) upgrade() error {
	if k.busy.Swap(true) {
		return errors.New("another upgrade is under way")
	}
	k.upgrading.Lock()
	m, err := k.replace()
	k.upgrading.Unlock()
	k.busy.Store(false)
	if err != nil {
		k.log.Error("upgrade failed; the node is unchanged", "error", err)
	} else {
		k.log.Info("upgraded", "pid", m.pid)
	}
	return err
}

func (k *keeper) replace() (*member, error) {
	if k.running.Err() != nil {
		return nil, errStopping
	}
	m, answers, asks, err := k.add()
	if err != nil {
		return nil, err
	}
	cmd := exec.Command(os.Args[0], os.Args[1:]...) // not os.Executable, which has followed links to the old binary
	cmd.Env = append(os.Environ(), addressesVariable+"="+k.addresses)
	cmd.Stdout, cmd.Stderr, cmd.ExtraFiles = os.Stdout, os.Stderr, append([]*os.File{answers, asks}, k.sockets...)
	err = cmd.Start()
	closeAll(cmd.ExtraFiles[:2])
	if err != nil {
		go k.remove(m, err)
		return nil, err
	}
	m.pid = cmd.Process.Pid
	go func() { k.remove(m, cmd.Wait()) }()

	select {
	case failure := <-m.ready:
		if err = errors.New(failure); failure == "" {
			err = k.handOver(m)
		}
	case <-m.gone:
		err = fmt.Errorf("the new process ended with %s; see the log", cmd.ProcessState)
		if len(m.ready) > 0 {
			err = fmt.Errorf("the new process ended with %s: %s", cmd.ProcessState, <-m.ready)
		}
	case <-k.running.Done():
		err = errStopping
	case <-time.After(startLimit):
		err = fmt.Errorf("the new process was not ready within %s", startLimit)
	}
	if err != nil {
		_ = cmd.Process.Kill() // it may have ended
		<-m.gone
	}
	return m, err
}

// handOver makes next the current process. For a moment none accepts, and connections wait in the kernel.
func (k *keeper) handOver(next *member) error {
	if err := outwait(&k.steering); err != nil {
		return err
	}
	defer k.steering.Unlock()
	old := k.current
	switches, err := call[json.RawMessage](k.running, old.link, "retire", nil)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), takeOverLimit)
	defer cancel()
	if err := k.appoint(ctx, next, switches); err != nil {
		return errors.Join(err, k.appoint(k.running, old, nil))
	}
	_, _ = call[none](ctx, old.link, "release", nil) // or it stays until FINISH UPGRADE
	return nil
}

func (k *keeper) appoint(ctx context.Context, m *member, switches json.RawMessage) error {
	if _, err := call[none](ctx, m.link, "take-over", switches); err != nil {
		return err
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.current, m.serves = m, true
	return nil
}
