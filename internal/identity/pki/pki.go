// Package pki makes and checks the credentials with which nodes know each other.
//
// A grid has one authority. A node's certificate holds its topology.Member: which node it is, its
// generation, and its address. A peer believes nothing else about who is speaking, so no node can speak
// for another, and a new machine can introduce itself without anyone being told of it first.
package pki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"net/url"
	"strconv"
	"strings"
	"time"

	"meridian/internal/identity/topology"
)

// Certificates are valid at any time, so that no wrong clock or forgotten renewal can split a grid. A
// node's is withdrawn by issuing its next generation.
var (
	always  = time.Unix(0, 0)
	forever = time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC) // RFC 5280's "no expiry"
)

// An Authority issues a grid's certificates.
type Authority struct {
	pair tls.Certificate
}

// NewAuthority returns the certificate and private key of a new authority, as PEM.
func NewAuthority() ([]byte, error) {
	return sign(&x509.Certificate{
		Subject: pkix.Name{CommonName: "Meridian grid " + rand.Text()},
		IsCA:    true, BasicConstraintsValid: true, MaxPathLenZero: true,
		KeyUsage: x509.KeyUsageCertSign,
	}, nil)
}

// ParseAuthority takes what NewAuthority returned.
func ParseAuthority(encoded []byte) (*Authority, error) {
	pair, err := tls.X509KeyPair(encoded, encoded)
	if err != nil {
		return nil, fmt.Errorf("the authority's key: %w", err)
	}
	return &Authority{pair}, nil
}

// Certificate returns the public part of the authority, as PEM.
func (a *Authority) Certificate() []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: a.pair.Leaf.Raw})
}

// Issue returns a new certificate and private key for a member, as PEM.
func (a *Authority) Issue(m topology.Member) ([]byte, error) {
	m, err := a.Vouch(m)
	if err != nil {
		return nil, err
	}
	details := url.Values{"generation": {strconv.Itoa(int(m.Generation))}, "address": {m.Address}}
	if m.Signature != "" { // whoever meets the machine can then convince others
		details.Set("signature", string(m.Signature))
	}
	return sign(&x509.Certificate{
		Subject:     pkix.Name{CommonName: m.ID().String()},
		URIs:        []*url.URL{{Scheme: "meridian", Host: "node", Path: "/" + m.ID().String(), RawQuery: details.Encode()}},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}, &a.pair)
}

// IssuePublic returns a certificate and private key with which a gateway faces clients. It names no
// member, so no peer accepts it.
func (a *Authority) IssuePublic(hosts ...string) ([]byte, error) {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: "Meridian gateway"},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return sign(template, &a.pair)
}

// sign makes a key and its certificate, which signs itself if there is no issuer.
func sign(template *x509.Certificate, issuer *tls.Certificate) ([]byte, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore, template.NotAfter = always, forever
	certificate, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return nil, err
	}
	private, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	return append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private})...), nil
}

// Credentials let one node prove who it is, and check who others are.
type Credentials struct {
	Self  topology.Member
	pair  tls.Certificate
	roots *x509.CertPool
}

// ParseCredentials takes what Authority.Certificate and Authority.Issue returned.
func ParseCredentials(authority, node []byte) (*Credentials, error) {
	c := &Credentials{roots: x509.NewCertPool()}
	if !c.roots.AppendCertsFromPEM(authority) {
		return nil, errors.New("the authority's certificate is not PEM")
	}
	var err error
	if c.pair, err = tls.X509KeyPair(node, node); err != nil {
		return nil, err
	}
	if err := c.verify([]*x509.Certificate{c.pair.Leaf}); err != nil {
		return nil, err
	}
	c.Self, err = Member(c.pair.Leaf)
	return c, err
}

// TLS returns the configuration for both ends of a connection. A handshake succeeds only if the other
// end holds a certificate of the same authority. Whether it names the right Member is the caller's to check.
func (c *Credentials) TLS() *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{c.pair},
		ClientAuth:             tls.RequireAnyClientCert,
		SessionTicketsDisabled: true,
		// The standard check wants a host name, and a node's identity is not its host.
		InsecureSkipVerify: true,
		VerifyConnection:   func(s tls.ConnectionState) error { return c.verify(s.PeerCertificates) },
	}
}

func (c *Credentials) verify(chain []*x509.Certificate) error {
	if len(chain) == 0 {
		return errors.New("no certificate")
	}
	_, err := chain[0].Verify(x509.VerifyOptions{Roots: c.roots, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}})
	if err != nil {
		return fmt.Errorf("not a node of this grid: %w", err)
	}
	return nil
}

// Member returns what a certificate says of its holder.
func Member(certificate *x509.Certificate) (topology.Member, error) {
	if len(certificate.URIs) != 1 || certificate.URIs[0].Scheme != "meridian" {
		return topology.Member{}, errors.New("the certificate names no node")
	}
	name := certificate.URIs[0]
	id, err := topology.ParseNode(strings.TrimPrefix(name.Path, "/"))
	if err != nil {
		return topology.Member{}, err
	}
	generation, err := strconv.ParseUint(name.Query().Get("generation"), 10, 32)
	if err != nil {
		return topology.Member{}, fmt.Errorf("the certificate's generation: %w", err)
	}
	signature := topology.Signature(name.Query().Get("signature"))
	return topology.Member{Node: topology.Name(id), Address: name.Query().Get("address"), Generation: uint32(generation), Signature: signature}, nil
}
