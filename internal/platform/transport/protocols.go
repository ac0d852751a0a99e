package transport

import (
	"crypto/tls"
	"slices"
	"strings"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/versions"
)

// protocolVersion is that of all that is sent on a connection.
const protocolVersion = 10

// TLS negotiates one of two protocols, so builds that can't share a log never exchange a frame of one.
const (
	// upgradeProtocol is spoken by every build, whatever its formats. It carries only the frames for which
	// grid.FrameKind.CrossesFormats holds. Its handshake and its packets are frozen.
	upgradeProtocol = "meridian-upgrade/1"
	// nodePrefix begins the protocol of builds with the same formats.
	nodePrefix = "meridian-node/"
)

// spoken is the version of all that this node sends.
func (t *Transport) spoken() versions.Set {
	return append(versions.Set{protocolVersion}, t.config.Formats...)
}

// protocols has the best first.
func (t *Transport) protocols() []string {
	return []string{nodePrefix + t.spoken().String(), upgradeProtocol}
}

// checkFormats says which side is the older, where TLS would only say that they have nothing in common.
func (t *Transport) checkFormats(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	if slices.Contains(hello.SupportedProtos, t.protocols()[0]) {
		return nil, nil
	}
	for _, name := range hello.SupportedProtos {
		text, is := strings.CutPrefix(name, nodePrefix)
		if !is {
			continue
		}
		err := versions.Compare("the peer's build", versions.Parse(text), "this one", t.spoken())
		if err == nil || !slices.Contains(hello.SupportedProtos, upgradeProtocol) {
			return nil, err
		}
		t.complain("only a rollout's messages pass to a peer", "from", hello.Conn.RemoteAddr().String(), "reason", err.Error())
	}
	return nil, nil
}

// carries reports whether a packet may pass. Both ends check, so neither relies on the other's build.
func (c *conn) carries(p packet) bool {
	return p.kind != kindFrame || c.protocol != upgradeProtocol || len(p.data) > 0 && grid.FrameKind(p.data[0]).CrossesFormats()
}
