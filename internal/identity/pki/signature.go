package pki

import (
	"crypto"
	"crypto/x509"
	"errors"

	"meridian/internal/identity/topology"
)

// Sign signs an operator's instruction to the nodes. The message must begin with words that say what it is, so that it can
// pass neither for another kind nor for a certificate. One message always gets the same signature (RFC 6979), so a repeat is seen to be one.
func (a *Authority) Sign(message []byte) ([]byte, error) {
	return crypto.SignMessage(a.pair.PrivateKey.(crypto.Signer), nil, message, crypto.SHA256)
}

// Vouch gives a replacement its signature.
func (a *Authority) Vouch(m topology.Member) (topology.Member, error) {
	if m.Generation <= 1 {
		return m, nil
	}
	signature, err := a.Sign(m.Statement())
	m.Signature = topology.Signature(signature)
	return m, err
}

// CheckSignature accepts only what Authority.Sign has returned, for the authority that issued these credentials.
func (c *Credentials) CheckSignature(message, signature []byte) error {
	chains, err := c.pair.Leaf.Verify(x509.VerifyOptions{Roots: c.roots})
	if err != nil {
		return err
	}
	if authority := chains[0][len(chains[0])-1]; authority.CheckSignature(x509.ECDSAWithSHA256, message, signature) != nil {
		return errors.New("it is not signed by this grid's authority")
	}
	return nil
}
