package listener

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"github.com/alecthomas/kong"
)

// Address is HOST:PORT, or DIRECTORY:PORT for the Unix socket that libpq seeks
// when given that directory as its host.
type Address string

// Addresses is a list that a repeated flag replaces, so that the narrower
// address of a later flag does not leave an earlier one open.
type Addresses []Address

// Decode implements kong.MapperValue.
func (as *Addresses) Decode(ctx *kong.DecodeContext) error {
	var list string
	if err := ctx.Scan.PopValueInto("addresses", &list); err != nil {
		return err
	}
	*as = nil
	for _, item := range kong.SplitEscaped(list, ',') {
		*as = append(*as, Address(strings.TrimSpace(item)))
	}
	return nil
}

func (as Addresses) String() string {
	var list []string
	for _, a := range as {
		list = append(list, string(a))
	}
	return strings.Join(list, ",")
}

// Resolve returns the TCP address, or nil for a Unix socket whose directory exists.
func (a Address) Resolve() (*net.TCPAddr, error) {
	if a.isUnix() {
		_, err := os.Stat(filepath.Dir(a.path()))
		return nil, err
	}
	return net.ResolveTCPAddr("tcp", string(a))
}

func (a Address) path() string {
	dir, port, _ := net.SplitHostPort(string(a))
	return filepath.Join(dir, ".s.PGSQL."+port)
}

func (a Address) isUnix() bool { return strings.HasPrefix(string(a), "/") }

func (a Address) validate() error {
	_, port, err := net.SplitHostPort(string(a))
	if !a.isUnix() {
		return err
	}
	if _, err := strconv.ParseUint(port, 10, 16); err != nil {
		return fmt.Errorf("write %q as a directory and a port, such as /run/pgcarpool:6432", a)
	}
	return nil
}

// Bind returns a listener for each address.
func (as Addresses) Bind() (listeners []net.Listener, _ error) {
	for _, address := range as {
		l, err := address.listen()
		if err != nil {
			unbind(listeners)
			return nil, err
		}
		listeners = append(listeners, l)
	}
	return listeners, nil
}

// unbind also removes the files of Unix sockets. A plain Close leaves those to the node's other processes.
func unbind(listeners []net.Listener) {
	for _, l := range listeners {
		if local, ok := l.(*net.UnixListener); ok {
			local.SetUnlinkOnClose(true)
		}
		l.Close()
	}
}

func (a Address) listen() (net.Listener, error) {
	if a.isUnix() {
		return listenUnix(a.path())
	}
	lc := net.ListenConfig{KeepAliveConfig: keepAlive}
	lc.SetMultipathTCP(false)
	return lc.Listen(context.Background(), "tcp", string(a))
}

func listenUnix(path string) (net.Listener, error) {
	if abandoned(path) {
		if err := os.Remove(path); err != nil {
			return nil, err
		}
	}
	l, err := net.Listen("unix", path)
	if err != nil {
		return nil, err
	}
	// As in PostgreSQL, the directory's permissions and the host rules say who gets in.
	if err := os.Chmod(path, 0o777); err != nil {
		l.Close()
		return nil, err
	}
	l.(*net.UnixListener).SetUnlinkOnClose(false)
	return l, nil
}

// abandoned reports whether path is a socket that a killed process has left.
func abandoned(path string) bool {
	if info, err := os.Lstat(path); err != nil || info.Mode().Type() != fs.ModeSocket {
		return false
	}
	conn, err := net.Dial("unix", path)
	if err == nil {
		conn.Close()
	}
	return errors.Is(err, syscall.ECONNREFUSED)
}
