package certs

import (
	"bytes"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"regexp"
	"slices"
	"strings"
)

var (
	mailAddress = asn1.ObjectIdentifier{1, 2, 840, 113549, 1, 9, 1}
	hostName    = regexp.MustCompile(`^\w([\w-]*\w)?(\.\w([\w-]*\w)?)+$`)
)

// allows holds a subject to an authority's name constraints, which Go applies only to alternative names.
func allows(authority, c *x509.Certificate) bool {
	return allowsDirectory(authority, c) && !slices.ContainsFunc(c.Subject.Names, func(name pkix.AttributeTypeAndValue) bool {
		text, _ := name.Value.(string)
		switch text = strings.ToLower(text); {
		case name.Type.Equal(mailAddress):
			return !within(authority.PermittedEmailAddresses, authority.ExcludedEmailAddresses, func(base string) bool {
				return text == base || strings.HasSuffix(text, "@"+base) || strings.HasPrefix(base, ".") && strings.HasSuffix(text, base)
			})
		case name.Type.Equal(commonName) && len(c.DNSNames) == 0 && hostName.MatchString(text):
			return !within(authority.PermittedDNSDomains, authority.ExcludedDNSDomains, func(base string) bool {
				return base == "" || text == base || strings.HasSuffix(text, "."+strings.TrimPrefix(base, "."))
			})
		}
		return false
	})
}

func within(permitted, excluded []string, covers func(base string) bool) bool {
	folded := func(base string) bool { return covers(strings.ToLower(base)) }
	return (len(permitted) == 0 || slices.ContainsFunc(permitted, folded)) && !slices.ContainsFunc(excluded, folded)
}

// allowsDirectory is for the constraints on directory names, which Go ignores unless they are critical.
func allowsDirectory(authority, c *x509.Certificate) bool {
	i := slices.IndexFunc(authority.Extensions, func(e pkix.Extension) bool { return e.Id.Equal(nameConstraints) })
	if i < 0 {
		return true
	}
	type subtree struct{ Base asn1.RawValue }
	var constraints struct {
		Permitted []subtree `asn1:"optional,tag:0"`
		Excluded  []subtree `asn1:"optional,tag:1"`
	}
	var subject []nameSET
	_, err := asn1.Unmarshal(authority.Extensions[i].Value, &constraints)
	if _, unread := asn1.Unmarshal(c.RawSubject, &subject); err != nil || unread != nil {
		return false
	}
	const directoryName = 4
	isDirectory := func(s subtree) bool { return s.Base.Tag == directoryName }
	covers := func(s subtree) bool {
		var base []nameSET
		_, err := asn1.Unmarshal(s.Base.Bytes, &base)
		return isDirectory(s) && err == nil && len(base) <= len(subject) && slices.EqualFunc(base, subject[:len(base)], sameName)
	}
	permitted := !slices.ContainsFunc(constraints.Permitted, isDirectory) || slices.ContainsFunc(constraints.Permitted, covers)
	return permitted && !slices.ContainsFunc(constraints.Excluded, covers)
}

// sameName ignores case and further spaces, as OpenSSL does.
func sameName(a, b nameSET) bool {
	if len(a) != len(b) {
		return false
	}
	for i := range a {
		if !a[i].Type.Equal(b[i].Type) || !slices.EqualFunc(bytes.Fields(a[i].Value.Bytes), bytes.Fields(b[i].Value.Bytes), bytes.EqualFold) {
			return false
		}
	}
	return true
}
