// Package credential fetches the passwords that the node has by itself, from files or from a command.
package credential

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/recent"
)

const (
	keptFor    = time.Minute // one that the server has accepted is kept until it is refused
	maxFetched = 10000
)

// Key is what a password is for. A cloud's token is valid for one server.
type Key struct{ Role, Network, Address string }

// Source is safe for concurrent use. Logins that need the same password share one fetch.
type Source struct {
	config   Config
	roles    []string
	timeout  time.Duration
	fetched  recent.Cache[Key, string]
	accepted *sync.Map // for each Key, the password that has last worked
}

// NewSource fetches nothing yet. The command gets timeout to finish.
func NewSource(config Config, timeout time.Duration) *Source {
	s := &Source{config: config, roles: config.RoleNames(), timeout: timeout, accepted: &sync.Map{}}
	s.fetched.MaxAge, s.fetched.Capacity, s.fetched.Load = keptFor, maxFetched, s.fetch
	return s
}

// Covers reports whether the source is for a role.
func (s *Source) Covers(role string) bool { return slices.Contains(s.roles, role) }

// Succeed has a new source go on with the passwords that work under an old one, and returns the roles that are new to it.
func (s *Source) Succeed(old *Source) (roles []string) {
	s.accepted = old.accepted
	same := s.config.Dir == old.config.Dir && s.config.Command == old.config.Command
	return slices.DeleteFunc(slices.Clone(s.roles), func(role string) bool { return same && old.Covers(role) })
}

// Accepted returns the password that has last worked, or "". So an outage of its source costs nothing.
func (s *Source) Accepted(key Key) string {
	stored, _ := s.accepted.Load(key)
	password, _ := stored.(string)
	return password
}

// NoteAccepted takes a password that has worked.
func (s *Source) NoteAccepted(key Key, password string) { s.accepted.Store(key, password) }

// NoteRefused takes one that has not.
func (s *Source) NoteRefused(key Key, password string) { s.accepted.CompareAndDelete(key, password) }

// Setting names the source, for errors.
func (s *Source) Setting() string {
	if s.config.Dir != "" {
		return "backend-password-dir"
	}
	return "backend-password-command"
}

// Since returns a password that was fetched after a time, which may be zero.
func (s *Source) Since(ctx context.Context, key Key, since time.Time) (string, error) {
	return s.fetched.GetSince(ctx, key, since)
}

func (s *Source) fetch(key Key) (password string, err error) {
	if s.config.Dir != "" {
		password, err = ReadFile(filepath.Join(s.config.Dir, key.Role))
	} else {
		password, err = s.run(key)
	}
	if err == nil && password == "" {
		err = errors.New("it is empty")
	}
	return password, err
}

// run passes names in the environment, so that the shell never reads them as code.
func (s *Source) run(key Key) (string, error) {
	host, port, _ := net.SplitHostPort(key.Address)
	if key.Network == "unix" {
		host, port = filepath.Dir(key.Address), strings.TrimPrefix(filepath.Ext(key.Address), ".")
	}
	ctx, cancel := context.WithTimeout(context.Background(), s.timeout)
	defer cancel()
	cmd := exec.CommandContext(ctx, "/bin/sh", "-c", s.config.Command)
	cmd.Env = append(os.Environ(), "PGUSER="+key.Role, "PGHOST="+host, "PGPORT="+port)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	cmd.WaitDelay = time.Second
	printed, err := cmd.Output()
	if ctx.Err() != nil {
		return "", fmt.Errorf("it did not finish within connect-timeout (%s)", s.timeout)
	} else if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		return "", fmt.Errorf("%w: %.500s", err, bytes.TrimSpace(exit.Stderr))
	} else if err != nil && !errors.Is(err, exec.ErrWaitDelay) { // which only says that it has left a process behind
		return "", err
	}
	return fromText(printed)
}
