package pki

import (
	"crypto/x509"
	"net/url"
	"testing"

	"meridian/internal/identity/topology"
	"meridian/internal/protocol/grid"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestCredentialsNameTheirMemberAndNeedTheirAuthority(t *testing.T) {
	ours, theirs := must(ParseAuthority(must(NewAuthority()))), must(ParseAuthority(must(NewAuthority())))
	member := topology.Member{Node: topology.Name{Group: grid.Registry, Index: 6}, Address: "[::1]:8100", Generation: 3}
	key := must(ours.Issue(member))
	if c, err := ParseCredentials(ours.Certificate(), key); err != nil || c.Self != must(ours.Vouch(member)) {
		t.Errorf("got %+v, %v", c, err)
	}
	for name, files := range map[string][2][]byte{
		"another grid's":             {theirs.Certificate(), key},
		"a gateway's public":         {ours.Certificate(), must(ours.IssuePublic("gateway.example", "10.0.0.1"))},
		"a damaged":                  {ours.Certificate(), key[:len(key)/2]},
		"an authority-less":          {nil, key},
		"one that a node has signed": {ours.Certificate(), must(must(ParseAuthority(key)).Issue(member))},
	} {
		if _, err := ParseCredentials(files[0], files[1]); err == nil {
			t.Errorf("%s certificate was accepted", name)
		}
	}
}

func FuzzMember(f *testing.F) {
	f.Add("meridian://node/3/0?generation=1&address=a%3A1")
	f.Add("meridian://node/1026/0?generation=-1")
	f.Fuzz(func(t *testing.T, text string) {
		name, err := url.Parse(text)
		if err != nil {
			return
		}
		if m, err := Member(&x509.Certificate{URIs: []*url.URL{name}}); err == nil && m.Node.Group > grid.Gateways {
			t.Fatalf("%q names %v", text, m.ID())
		}
	})
}
