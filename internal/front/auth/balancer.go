package auth

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"strings"

	"github.com/pires/go-proxyproto"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// The PROXY protocol's framing, in bytes.
const (
	longestV1Header = 107
	fixedV2Header   = 16 // ends with the length of the rest
)

// parseBalancers reads addresses and networks.
func parseBalancers(list []string) (networks []netip.Prefix, err error) {
	for _, text := range list {
		text = strings.TrimSpace(text)
		network, err := netip.ParsePrefix(text)
		if address, bad := netip.ParseAddr(text); bad == nil {
			network, err = address.Prefix(address.BitLen())
		}
		if err != nil || network.Addr().Is4In6() {
			return nil, fmt.Errorf("proxy-protocol-from: %q is not an address or a network such as 10.0.0.0/24", text)
		}
		networks = append(networks, network)
	}
	return networks, nil
}

// readOpening is readFirst for a connection that may come through a balancer. A balancer must name its
// client: were that optional, a client behind one that does not could name itself.
func (a *attempt) readOpening() (code uint32, body []byte, err error) {
	head := make([]byte, 4)
	if _, err := io.ReadFull(a.conn, head); err != nil {
		return 0, nil, err
	}
	balancer := !a.origin.unix && slices.ContainsFunc(a.policy.balancers, func(n netip.Prefix) bool { return n.Contains(a.origin.address) })
	named := startsHeader(head)
	switch {
	case named && !balancer:
		return 0, nil, wire.Fatalf("08P01", "a PROXY header came from %s, which proxy-protocol-from does not list", a.origin.host())
	case named:
		a.balanced = true
		if err := a.readHeader(head); err != nil {
			return 0, nil, err
		}
		if _, err := io.ReadFull(a.conn, head); err != nil {
			return 0, nil, err
		}
		if startsHeader(head) {
			return 0, nil, violation("a second PROXY header came")
		}
	}
	code, body, err = a.readFirst(head)
	// Other nodes forward cancel requests directly, perhaps from the balancers' network.
	if err == nil && balancer && !named && code != codeCancel {
		err = wire.Fatalf("08P01", "no PROXY header came from %s, which proxy-protocol-from lists", a.origin.host())
	}
	return code, body, err
}

func startsHeader(head []byte) bool {
	return bytes.HasPrefix(proxyproto.SIGV1, head) || bytes.HasPrefix(proxyproto.SIGV2, head)
}

// readHeader takes the client's address from the PROXY header that starts with head.
func (a *attempt) readHeader(head []byte) error {
	framed, err := frameHeader(a.conn, head)
	if err != nil {
		return err
	}
	header, err := proxyproto.Read(bufio.NewReader(bytes.NewReader(framed)))
	if err != nil {
		return violation("invalid PROXY header: " + err.Error())
	}
	source, _, ok := header.TCPAddrs()
	if ok = ok && header.Command.IsProxy(); !ok && a.origin.address.IsLoopback() {
		a.origin.address = netip.IPv4Unspecified() // it may be anywhere
	} else if ok && !source.IP.IsLoopback() { // or it is on the balancer's machine, which need not be this one
		if raw, ok := a.conn.(interface{ SetRemoteAddr(net.Addr) }); ok {
			raw.SetRemoteAddr(source)
		}
		a.origin.address = source.AddrPort().Addr().Unmap()
	}
	return nil
}

// frameHeader reads the rest of a header and no more, whereas the library would read ahead.
func frameHeader(r io.Reader, head []byte) ([]byte, error) {
	header := bytes.NewBuffer(slices.Clone(head))
	var err error
	if head[0] == proxyproto.SIGV1[0] {
		for err == nil && header.Len() < longestV1Header && !bytes.HasSuffix(header.Bytes(), []byte("\n")) {
			_, err = io.CopyN(header, r, 1)
		}
	} else if _, err = io.CopyN(header, r, int64(fixedV2Header-len(head))); err == nil {
		_, err = io.CopyN(header, r, int64(binary.BigEndian.Uint16(header.Bytes()[fixedV2Header-2:])))
	}
	return header.Bytes(), err
}
