package backend

import "fmt"

// MayBeAtLeast reports whether the server's major version is the given one, a later one, or unknown.
func (c *Conn) MayBeAtLeast(first int) bool {
	major := c.majorVersion()
	return major == 0 || major >= first
}

func (c *Conn) majorVersion() (major int) {
	_, _ = fmt.Sscanf(c.Param("server_version"), "%d", &major) // it stays zero if unknown
	return major
}
