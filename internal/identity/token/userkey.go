package token

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"strings"

	"github.com/golang-jwt/jwt/v5"
)

const (
	// MaxUserKeyBytes bounds a key in PEM, public or private.
	MaxUserKeyBytes = 8 << 10

	maxUserKeyIDBytes      = 64
	minRSABits, maxRSABits = 2048, 4096
)

// A UserKey is the public half of a key with which a tenant signs its users' tokens. Its type decides the algorithm, and no token does.
type UserKey struct {
	public crypto.PublicKey
	method jwt.SigningMethod
	der    []byte
}

func newUserKey(public crypto.PublicKey) (_ *UserKey, err error) {
	k := &UserKey{public: public}
	switch public := public.(type) {
	case ed25519.PublicKey:
		k.method = jwt.SigningMethodEdDSA
	case *ecdsa.PublicKey:
		if public.Curve == elliptic.P256() {
			k.method = jwt.SigningMethodES256
		}
	case *rsa.PublicKey:
		if bits := public.N.BitLen(); minRSABits <= bits && bits <= maxRSABits {
			k.method = jwt.SigningMethodRS256
		}
	}
	if k.method == nil {
		return nil, fmt.Errorf("a key for users is of Ed25519, of ECDSA on P-256, or of RSA with %d to %d bits", minRSABits, maxRSABits)
	}
	k.der, err = x509.MarshalPKIXPublicKey(public)
	return k, err
}

// ParseUserKey reads one public key in PEM. Its errors never quote the text, which may be a private key.
func ParseUserKey(text []byte) (*UserKey, error) {
	block, rest := pem.Decode(text)
	switch {
	case len(text) > MaxUserKeyBytes:
		return nil, fmt.Errorf("a key has at most %d bytes", MaxUserKeyBytes)
	case bytes.Contains(text, []byte("PRIVATE KEY")):
		return nil, errors.New("this is a private key, which the grid must never have: give its public half, as from `openssl pkey -pubout`")
	case block == nil || block.Type != "PUBLIC KEY" || bytes.Contains(rest, []byte("-----BEGIN")):
		return nil, errors.New("give one public key in PEM, which begins with -----BEGIN PUBLIC KEY-----")
	}
	public, err := x509.ParsePKIXPublicKey(block.Bytes)
	if err != nil {
		return nil, errors.New("the public key is damaged, or of an unknown kind")
	}
	return newUserKey(public)
}

// Algorithm returns the only "alg" that a token of this key may have.
func (k *UserKey) Algorithm() string { return k.method.Alg() }

// PEM returns the same text for the same key.
func (k *UserKey) PEM() string {
	return string(pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: k.der}))
}

// Fingerprint is the key's id, unless its tenant chooses another.
func (k *UserKey) Fingerprint() string {
	sum := sha256.Sum256(k.der)
	return hex.EncodeToString(sum[:fingerprintBytes])
}

// CheckUserKeyID checks an id that a tenant has chosen.
func CheckUserKeyID(id string) error {
	if id == "" || len(id) > maxUserKeyIDBytes || strings.ContainsFunc(id, func(c rune) bool { return c <= ' ' || c > '~' }) {
		return fmt.Errorf("a key's id has 1 to %d characters of ASCII, and no space", maxUserKeyIDBytes)
	}
	return nil
}

// A UserSigner has the private half too. Only the tenant holds it.
type UserSigner struct {
	*UserKey
	private crypto.Signer
}

// NewUserSigner draws a private key of Ed25519, and returns it in PEM.
func NewUserSigner() ([]byte, error) {
	_, private, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	der, err := x509.MarshalPKCS8PrivateKey(private)
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}), err
}

// ParseUserSigner reads a private key in PEM, as OpenSSL writes it without a password.
func ParseUserSigner(text []byte) (*UserSigner, error) {
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		var parsed any
		var err error
		switch block.Type {
		case "PRIVATE KEY":
			parsed, err = x509.ParsePKCS8PrivateKey(block.Bytes)
		case "EC PRIVATE KEY":
			parsed, err = x509.ParseECPrivateKey(block.Bytes)
		case "RSA PRIVATE KEY":
			parsed, err = x509.ParsePKCS1PrivateKey(block.Bytes)
		}
		if private, signs := parsed.(crypto.Signer); signs && err == nil {
			key, err := newUserKey(private.Public())
			return &UserSigner{key, private}, err
		}
	}
	return nil, errors.New("give a private key in PEM, with no password")
}
