package transport

import (
	"crypto/tls"
	"errors"
	"slices"
	"strings"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/versions"
)

// protocolVersion is that of all that is sent on a connection.
const protocolVersion = 10

// TLS negotiates one of three protocols, so builds that can't share a log never exchange a frame of one.
const (
	// upgradeProtocol is spoken by every build, whatever its formats. It carries only the frames for which
	// grid.FrameKind.CrossesFormats holds. Its handshake and its packets are frozen.
	upgradeProtocol = "meridian-upgrade/1"
	// nodePrefix begins the protocol of builds with the same formats.
	nodePrefix = "meridian-node/"
	// legacyPrefix begins the only protocol of a build that can't switch to another.
	legacyPrefix = "meridian/"
)

// spoken is the version of all that this node sends.
func (t *Transport) spoken() versions.Set {
	return append(versions.Set{protocolVersion}, t.config.Formats...)
}

// protocols has the best first.
func (t *Transport) protocols() []string {
	spoken := t.spoken().String()
	return []string{nodePrefix + spoken, legacyPrefix + spoken, upgradeProtocol}
}

var errLegacy = errors.New("the peer's build can't take part in an upgrade, and one has begun: restart it with the bridge")

// checkFormats says which side is the older, where TLS would only say that they have nothing in common.
func (t *Transport) checkFormats(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	for _, name := range hello.SupportedProtos {
		text, is := strings.CutPrefix(name, legacyPrefix)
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

// Fence refuses, from now on, the peers whose build can't switch to another.
func (t *Transport) Fence() {
	if !t.fenced.Swap(true) {
		t.Refresh()
	}
}

func (t *Transport) fences(c *conn) bool {
	return strings.HasPrefix(c.protocol, legacyPrefix) && t.fenced.Load()
}

// carries reports whether a packet may pass. Both ends check, so neither relies on the other's build.
func (c *conn) carries(p packet) bool {
	return p.kind != kindFrame || c.protocol != upgradeProtocol || len(p.data) > 0 && grid.FrameKind(p.data[0]).CrossesFormats()
}
