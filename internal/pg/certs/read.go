// Package certs reads and judges certificates as PostgreSQL does with OpenSSL, where Go's library differs.
package certs

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/asn1"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
)

const begin = "-----BEGIN "

// ReadText returns a file without the byte order marks that an editor, or joining such files, leaves ahead of a block.
func ReadText(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
	return bytes.ReplaceAll(text, []byte("\uFEFF"), nil), err
}

// readPEM fails where Go would skip a block.
func readPEM(path string) (text []byte, blocks []*pem.Block, err error) {
	if text, err = ReadText(path); err != nil {
		return nil, nil, err
	}
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		blocks = append(blocks, block)
	}
	begun := 0
	for line := range bytes.Lines(text) {
		if bytes.HasPrefix(line, []byte(begin)) || bytes.HasPrefix(line, []byte("-----END ")) && bytes.Contains(line, []byte(begin)) {
			begun++
		}
	}
	switch {
	case len(blocks) == 0 && bytes.ContainsRune(text, 0):
		err = errors.New("it is in UTF-16 or a binary form; save it in PEM form, as UTF-8")
	case len(blocks) < begun:
		err = errors.New("a block in it is cut short or damaged, or lacks the line break ahead of the next")
	}
	return text, blocks, err
}

// ReadPair reads a chain and its key.
func ReadPair(certFile, keyFile string) (tls.Certificate, error) {
	chain, _, err := readPEM(certFile)
	if err != nil {
		return tls.Certificate{}, err
	}
	key, _, err := readPEM(keyFile)
	if err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(chain, key)
}

// ReadAll returns a file's certificates, of which there must be some. It leaves out those that Go cannot use, and says why.
func ReadAll(path string) (all []*x509.Certificate, unusable []error, err error) {
	_, blocks, err := readPEM(path)
	if err != nil {
		return nil, nil, err
	}
	for i, block := range blocks {
		if block.Type != "CERTIFICATE" && block.Type != "X509 CERTIFICATE" && block.Type != "TRUSTED CERTIFICATE" {
			continue
		}
		if c, err := parse(block.Bytes); err != nil {
			unusable = append(unusable, fmt.Errorf("its block %d: %w", i+1, err))
		} else {
			all = append(all, c)
		}
	}
	if len(all) == 0 {
		err = errors.Join(append(unusable, errors.New("it has no certificate in PEM form that Go can read"))...)
	}
	return all, unusable, err
}

func parse(der []byte) (*x509.Certificate, error) {
	if trust, err := asn1.Unmarshal(der, new(asn1.RawValue)); err == nil && len(trust) > 0 {
		return nil, errors.New("it has OpenSSL's settings of trust; write it without them, by openssl x509")
	}
	return x509.ParseCertificate(der)
}

// Pool returns one with the given certificates.
func Pool(all []*x509.Certificate) *x509.CertPool {
	pool := x509.NewCertPool()
	for _, c := range all {
		pool.AddCert(c)
	}
	return pool
}
