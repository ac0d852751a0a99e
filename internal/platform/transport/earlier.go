package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/versions"
)

// A replica leaves its build only once its group has logged a halt, and the group may need the operator's word for that. By then the
// gateways have switched. No released build takes that word in a rollout's frames, so a gateway asks in the replica's own protocol.
//
// It does so on a connection of its own, for one exchange. Nothing else that either side sends can so reach a build with other formats.

// earlierVersion is the protocolVersion of the builds that can be asked so. Its hello, FrameAsk and FrameResponse are frozen.
const earlierVersion = 10

// HasOtherFormats reports whether a peer had other formats than this build's, when it was last connected.
func (t *Transport) HasOtherFormats(peer grid.NodeID) bool {
	l := t.link(linkID{peer, grid.Urgent})
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.foreign
}

// AskEarlierBuild sends the body of a grid.FrameAsk to a peer that has one of these formats, and returns that of the response.
func (t *Transport) AskEarlierBuild(ctx context.Context, peer grid.NodeID, formats []versions.Set, question []byte) ([]byte, error) {
	if t.isCut(peer) {
		return nil, errors.New("the peer is cut off")
	}
	config := t.tls.Clone()
	config.NextProtos = nil
	for _, set := range formats {
		config.NextProtos = append(config.NextProtos, nodePrefix+append(versions.Set{earlierVersion}, set...).String())
	}
	l := t.link(linkID{peer, grid.Urgent})
	for {
		if l.suspend() {
			response, err := l.exchangeOnce(ctx, config, question)
			if l.resume(); !errors.Is(err, errCrossed) {
				return response, err
			}
		}
		if !t.sleep(minRedial) || ctx.Err() != nil {
			return nil, errors.Join(errCrossed, ctx.Err())
		}
	}
}

// suspend keeps the link from dialling, unless it is at that already. The peer answers on the last connection that it has taken.
func (l *link) suspend() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.dialling {
		return false
	}
	l.dialling = true
	l.detach()
	return true
}

func (l *link) resume() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.dialling = false; l.conn == nil && len(l.queue) > 0 {
		l.startDialling()
	}
}

func (l *link) exchangeOnce(ctx context.Context, config *tls.Config, question []byte) ([]byte, error) {
	t := l.transport
	member, known := t.config.Directory.Find(l.peer)
	if !known {
		return nil, errUnknown
	}
	socket, err := t.dial(ctx, member.Address)
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	c, err := t.handshake(socket.(*net.TCPConn), func(socket net.Conn, _ *tls.Config) *tls.Conn { return tls.Client(socket, config) })
	if err != nil {
		return nil, err
	} else if c.peer.ID() != l.peer {
		return nil, fmt.Errorf("%s is node %v", member.Address, c.peer.ID())
	} else if err := t.admit(c); err != nil {
		return nil, err
	}
	id := uint64(time.Now().UnixNano()) // an answer to an earlier exchange may come on this connection
	err = errors.Join(
		c.encrypt(packet{kind: kindHello, data: []byte{byte(l.channel)}}),
		c.encrypt(packet{kind: kindFrame, data: grid.AppendExchange(nil, grid.FrameAsk, id, question)}))
	for err == nil {
		var p packet
		if p, err = c.decoder.next(c.tls); p.kind == kindReplaced {
			return nil, errors.New("the peer says that this node has been replaced")
		} else if p.kind == kindFrame && len(p.data) > 0 && grid.FrameKind(p.data[0]) == grid.FrameResponse {
			if answered, response, err := grid.DecodeExchange(p.data[1:]); err == nil && answered == id {
				return response, nil
			}
		}
	}
	if ordinary(err) { // the peer has preferred a connection that it has dialled
		err = errCrossed
	}
	return nil, err
}
