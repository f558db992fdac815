package backend

import (
	"net"
	"net/netip"
)

// LocalIP returns the address from which c reaches its server. It is the zero value on a Unix socket.
func (c *Conn) LocalIP() netip.Addr {
	local, _ := c.stream.LocalAddr().(*net.TCPAddr)
	return local.AddrPort().Addr().Unmap()
}
