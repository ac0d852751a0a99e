package egress

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/registry/request"
	"meridian/sdk/webrules"
)

// The bounds of a secret.
const (
	MinSecretBytes = webrules.MinSecretBytes
	MaxSecretBytes = 4 << 10
	MaxSecretHosts = 16
)

// A Sealer encrypts secrets before they reach the registry, so that no replica's disk and no backup has them. It is the gateways' token key.
type Sealer []byte

func (s Sealer) derive(purpose string, data []byte) []byte {
	mac := hmac.New(sha256.New, s)
	mac.Write(append(wire.Bytes([]byte("\x00secrets"), purpose), data...)) // no token begins so
	return mac.Sum(nil)
}

func (s Sealer) cipher() cipher.AEAD {
	block, _ := aes.NewCipher(s.derive("key", nil)) // they fail only for a key of the wrong size
	aead, _ := cipher.NewGCM(block)
	return aead
}

// boundTo is what a sealed value is good for. So not even the registry can have it sent elsewhere.
func boundTo(tenant string, secret *request.SealedSecret) []byte {
	return wire.Bytes(wire.Bytes(wire.Bytes(nil, tenant), secret.Name), strings.Join(secret.Hosts, " "))
}

func (s Sealer) keyID() []byte { return s.derive("id", nil)[:8] }

// Seal checks and encrypts a secret for some canonical hosts. Its nonce is a digest of all that, so that every gateway makes the same
// command of one request, and the registry knows a resend.
func (s Sealer) Seal(tenant, name, value string, hosts []string) (*request.SealedSecret, error) {
	switch {
	case grid.CheckAddress(name) != nil:
		return nil, fmt.Errorf("%.128q is not a secret's name: use up to %d letters, digits and . _ - : only", name, grid.MaxAddressBytes)
	case len(value) < MinSecretBytes || len(value) > MaxSecretBytes || !webrules.IsHeaderValue(value) || strings.TrimSpace(value) != value:
		return nil, fmt.Errorf("a secret is one line of %d to %d bytes, with no space at either end", MinSecretBytes, MaxSecretBytes)
	case strings.ContainsRune(value, '\uFEFF'):
		return nil, errors.New("the secret holds a byte order mark (U+FEFF), which an editor may have put there: remove it")
	case len(hosts) == 0 || len(hosts) > MaxSecretHosts:
		return nil, fmt.Errorf("a secret is for 1 to %d hosts", MaxSecretHosts)
	}
	secret, aead := &request.SealedSecret{Name: name, Hosts: hosts, Key: s.keyID()}, s.cipher()
	bound := boundTo(tenant, secret)
	nonce := s.derive("nonce", wire.Bytes(bytes.Clone(bound), value))[:aead.NonceSize()]
	secret.Sealed = aead.Seal(bytes.Clone(nonce), nonce, []byte(value), bound)
	return secret, nil
}

// HasSealed reports whether a secret is of this key.
func (s Sealer) HasSealed(secret *request.SealedSecret) bool {
	return bytes.Equal(secret.Key, s.keyID())
}

// Open returns a secret's value, or "" if it can't.
func (s Sealer) Open(tenant string, secret *request.SealedSecret) string {
	aead := s.cipher()
	if len(secret.Sealed) < aead.NonceSize() {
		return ""
	}
	value, _ := aead.Open(nil, secret.Sealed[:aead.NonceSize()], secret.Sealed[aead.NonceSize():], boundTo(tenant, secret))
	return string(value)
}
