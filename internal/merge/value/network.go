package value

import "bytes"

// appendInet reads an IPv4 address without leading zeros, and any prefix length. IPv6 is left to the server.
func appendInet(dst, text []byte) ([]byte, bool) {
	const family, bits = 2, 32
	address, length, hasLength := bytes.Cut(text, []byte("/"))
	prefix, ok := byte(bits), true
	if hasLength {
		prefix, ok = parseOctet(length)
	}
	dst, ok = append(dst, family, prefix, 0, bits/8), ok && prefix <= bits
	octets := 0
	for part := range bytes.SplitSeq(address, []byte(".")) {
		octet, valid := parseOctet(part)
		if octets++; !valid || octets > bits/8 {
			return dst, false
		}
		dst = append(dst, octet)
	}
	return dst, ok && octets == bits/8
}

func parseOctet(text []byte) (byte, bool) {
	if len(text) == 0 || len(text) > 3 || len(text) > 1 && text[0] == '0' {
		return 0, false
	}
	r := timeReader{rest: text, ok: true}
	n := r.number(len(text), 0, 255, 0)
	return byte(n), r.ok
}
