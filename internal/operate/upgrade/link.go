package upgrade

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
)

// A link is JSON over HTTP/2 on one connection, which gives calls that overlap and can be cancelled.
// The connection is a socket pair, so nothing outside the node can reach it.

func multiplexed() *http.Protocols {
	var p http.Protocols
	p.SetUnencryptedHTTP2(true)
	return &p
}

func dial(conn net.Conn) (*http.ClientConn, error) {
	t := http.Transport{Protocols: multiplexed(), DialContext: func(context.Context, string, string) (net.Conn, error) { return conn, nil }}
	return t.NewClientConn(context.Background(), "http", "node:80")
}

// serve answers calls in the background, and calls closed once the connection has ended.
func serve(conn net.Conn, topics *http.ServeMux, closed func()) {
	const mostCalls = 1 << 20 // so that none waits behind those that block
	server := http.Server{Handler: topics, Protocols: multiplexed(), HTTP2: &http.HTTP2Config{MaxConcurrentStreams: mostCalls}}
	server.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateClosed {
			closed()
		}
	}
	_ = server.Serve(&single{conn: conn}) // it ends with the second Accept
}

// single is a listener that has one connection.
type single struct {
	conn  net.Conn
	taken bool
}

func (s *single) Accept() (net.Conn, error) {
	if s.taken {
		return nil, net.ErrClosed
	}
	s.taken = true
	return s.conn, nil
}

func (s *single) Close() error   { return nil }
func (s *single) Addr() net.Addr { return s.conn.LocalAddr() }

// none is an empty request or reply.
type none struct{}

func handle[Request, Reply any](topics *http.ServeMux, topic string, answer func(context.Context, Request) (Reply, error)) {
	topics.HandleFunc("/"+topic, func(w http.ResponseWriter, r *http.Request) {
		var request Request
		var reply Reply
		err := json.NewDecoder(r.Body).Decode(&request)
		if err == nil {
			reply, err = answer(r.Context(), request)
		}
		if err == nil {
			err = json.NewEncoder(w).Encode(reply)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
		}
	})
}

func call[Reply any](ctx context.Context, link *http.ClientConn, topic string, request any) (reply Reply, _ error) {
	body, err := json.Marshal(request)
	if err != nil {
		return reply, err
	}
	r, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://node/"+topic, bytes.NewReader(body))
	if err != nil {
		return reply, err
	}
	response, err := link.RoundTrip(r)
	if err != nil {
		return reply, err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil {
		return reply, err
	} else if response.StatusCode != http.StatusOK {
		return reply, refusal{errors.New(strings.TrimSpace(string(body)))}
	}
	err = json.Unmarshal(body, &reply)
	return reply, err
}

// refusal is an error that the other end has sent, and not one of the link.
type refusal struct{ error }
