package password

import (
	"crypto/rand"
	"errors"
	"slices"
	"strconv"
	"strings"
)

// Client is the logging-in end of a SCRAM exchange. Call First, Final, Check.
type Client struct {
	Mechanism string

	secret    Secret
	header    string
	binding   []byte
	nonce     string
	signature []byte // what the server must send last
}

// NewClient picks one of the offered mechanisms. binding is nil without TLS.
func NewClient(secret Secret, offered []string, binding []byte) (*Client, error) {
	c := &Client{Mechanism: SCRAM, secret: secret, header: headerUnbound, nonce: rand.Text()}
	switch {
	case secret.form != formText && secret.form != formSCRAM:
		return nil, ErrUnfit
	case binding != nil && slices.Contains(offered, SCRAMPlus):
		c.Mechanism, c.header, c.binding = SCRAMPlus, headerBound, binding
	case binding != nil:
		c.header = headerUnoffered
	}
	return c, nil
}

// First returns the opening message. PostgreSQL ignores the user name in it.
func (c *Client) First() []byte { return []byte(c.header + c.firstBare()) }

func (c *Client) firstBare() string { return "n=,r=" + c.nonce }

// Final answers the server's challenge.
func (c *Client) Final(challenge []byte) ([]byte, error) {
	values, err := attributes(string(challenge), "rsi")
	if err != nil {
		return nil, err
	}
	nonce, salt := values[0], decode(values[1])
	iterations, err := strconv.Atoi(values[2])
	if err != nil || iterations < 1 || salt == nil || !strings.HasPrefix(nonce, c.nonce) {
		return nil, ErrMalformed
	}
	clientKey, serverKey, err := c.secret.keys(salt, iterations)
	if err != nil {
		return nil, err
	}
	unproven := "c=" + encode(append([]byte(c.header), c.binding...)) + ",r=" + nonce
	transcript := c.firstBare() + "," + string(challenge) + "," + unproven
	c.signature = sign(serverKey, transcript)
	return []byte(unproven + ",p=" + encode(mask(clientKey, digest(clientKey), transcript))), nil
}

// Check makes sure that the server knows the password too.
func (c *Client) Check(outcome []byte) error {
	values, err := attributes(string(outcome), "v")
	if err != nil {
		return err
	}
	if c.signature == nil || !equal(decode(values[0]), c.signature) {
		return errors.New("the server's SCRAM signature is wrong")
	}
	return nil
}
