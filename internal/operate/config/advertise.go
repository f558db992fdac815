package config

import "net/netip"

// Advertised returns where other nodes should send cancel requests: at advertise, or else at the first TCP address of
// listen, with loopback last. Its host may be unspecified.
func (c *Config) Advertised() (best netip.AddrPort) {
	if given, err := netip.ParseAddrPort(c.Cancel.Advertise); err == nil {
		return given
	}
	for _, address := range c.Server.Listen {
		if tcp, _ := address.Resolve(); tcp != nil && (best.Port() == 0 || best.Addr().IsLoopback() && !tcp.IP.IsLoopback()) {
			best = tcp.AddrPort()
		}
	}
	return best
}
