package grid

import (
	"math"
	"time"

	"meridian/internal/protocol/wire"
)

// A Channel is one of the connections between two nodes. Each keeps its frames in order, and may lose
// any of them.
type Channel uint8

const (
	// Urgent carries consensus, streams and calls.
	Urgent Channel = iota
	// Bulk carries copies, which must not queue ahead of anything urgent.
	Bulk
	// Pulse carries only heartbeats and their answers, while a large entry stands in front of those on Urgent.
	Pulse
)

// A FrameKind is the first byte of what one node sends another.
type FrameKind byte

// Frames between any node and a replica.
const (
	// FrameProbe asks who leads the receiver's group. A gateway's holds a control.Clock, and a replica's nothing.
	// To a gateway it only says that the sender's group is there.
	FrameProbe FrameKind = iota + 1
	// FrameLeader holds a Leadership of the sender's group. It answers a probe, or anything that was sent
	// to a replica that doesn't lead and was therefore dropped. A new leader also announces itself so.
	// In the answer to a gateway, a count follows: see Leadership.FrameWithCount. A leader may add its GroupTime.
	FrameLeader
	// FrameCalls holds ClientCalls for the leader, each behind its length.
	FrameCalls
	// FrameAnswers holds Answers for a gateway.
	FrameAnswers
	// FrameSubmit holds an exchange whose body the leader puts in the log. A resend is put there again.
	FrameSubmit
	// FrameAsk holds an exchange whose body is a control.Question. Any replica answers from what it has.
	FrameAsk
	// FrameResponse holds the exchange that answers a FrameSubmit or, as a control.Report, a FrameAsk.
	FrameResponse
	// FrameRelay holds a Relay.
	FrameRelay
	// FrameOverload passes between gateways. It holds the name of a tenant that has begun to overload a group.
	FrameOverload
	// FrameStillOverloaded is like FrameOverload, and is repeated for as long as the overload lasts.
	FrameStillOverloaded
)

// Frames for queries: see query.go.
const (
	FrameQueries  FrameKind = 13 // from a gateway to any replica
	FrameResults  FrameKind = 14 // back
	FrameQueryUse FrameKind = 31 // to a leader: the fuel that a follower has spent on a tenant's queries
)

// FrameInstructions holds outside.Instructions for a gateway.
const FrameInstructions FrameKind = 15

// FrameStrain tells a gateway that its sender leads a group which goes at the pace of a slow follower.
const FrameStrain FrameKind = 40

// StrainFrame encodes a FrameStrain, with how long an input waits for that group's log.
func StrainFrame(wait time.Duration) []byte { return wire.Uint([]byte{byte(FrameStrain)}, wait) }

// DecodeStrain takes a FrameStrain without its first byte.
func DecodeStrain(content []byte) (wait time.Duration, valid bool) {
	r := wire.Read(content)
	wait = time.Duration(min(r.Uint(), uint64(MaxSpan)))
	return wait, r.Err() == nil
}

// AnyGateway takes the place of a gateway's index, for a frame that goes to one of the leader's choice, and is never sent again.
const AnyGateway = EveryGateway - 1

// Frames between replicas.
const (
	FrameSlices    FrameKind = iota + 16 // leader to leader: part of a stream
	FrameConsensus                       // inside a group
	FrameStatus                          // inside a group: what a replica has done
	FrameFetch                           // asks for pages of a copy
	FramePage                            // answers a FrameFetch
	FrameHash                            // inside a group: asks for a peer's state hash, or gives it
	FrameParcels                         // parts of streams, on their way through followers: see package carriers
	FrameAppends                         // inside a group: an append that one follower passes on to another
	FrameBackfill                        // inside a group: asks a follower to make a FrameAppends from its own log
	FrameCatchUp                         // inside a group: see package catchup
	FramePass                            // inside a group: asks a follower for pages of a move, which it fetches once for all
)

// FrameUpgrade holds an upgrade.Exchange. It passes between any two nodes, whatever their formats, so its number is frozen.
const FrameUpgrade FrameKind = 255

// EveryGateway takes the place of a gateway's index, for an answer that goes to all of them.
const EveryGateway uint16 = math.MaxUint16

// AppendExchange encodes a request or its response, which the asker's id ties together.
func AppendExchange(b []byte, kind FrameKind, id uint64, body []byte) []byte {
	return append(wire.Fixed(append(b, byte(kind)), id), body...)
}

// DecodeExchange takes a frame without its first byte.
func DecodeExchange(content []byte) (id uint64, body []byte, err error) {
	r := wire.Read(content)
	return r.Fixed(), r.Rest(), r.Err()
}

// A Leadership says which replica leads a group. It is only ever a hint.
type Leadership struct {
	Term  uint64
	Index uint16
	Known bool
}

// Frame encodes l as a FrameLeader.
func (l Leadership) Frame() []byte {
	return wire.Bool(wire.Uint(wire.Uint([]byte{byte(FrameLeader)}, l.Term), l.Index), l.Known)
}

// DecodeLeadership takes a FrameLeader without its first byte.
func DecodeLeadership(content []byte) (Leadership, error) {
	r := wire.Read(content)
	return readLeadership(&r), r.Err()
}

func readLeadership(r *wire.Reader) Leadership {
	return Leadership{Term: r.Uint(), Index: uint16(r.Uint()), Known: r.Bool()}
}

// FrameWithCount is Frame for one gateway. It adds how many FrameAnswers the sender has sent to that gateway since it
// started. Frames keep their order, so the gateway can tell whether any of those has been lost.
func (l Leadership) FrameWithCount(answerFrames uint64) []byte {
	return wire.Uint(l.Frame(), answerFrames)
}

// DecodeAnswerCount takes a FrameLeader without its first byte, and returns its count if it has one.
func DecodeAnswerCount(content []byte) (answerFrames uint64, ok bool) {
	r := wire.Read(content)
	readLeadership(&r)
	return r.Uint(), r.Err() == nil
}

// A GroupTime is a group's two times, at one moment. A gateway needs them to time an outage: see replica/clocks/wall.go.
type GroupTime struct{ Wall, Steady Time }

// Append adds it to a FrameWithCount.
func (t GroupTime) Append(frame []byte) []byte { return wire.Uint(wire.Uint(frame, t.Wall), t.Steady) }

// DecodeGroupTime takes a FrameLeader without its first byte, and returns its GroupTime if it has one.
func DecodeGroupTime(content []byte) (t GroupTime, ok bool) {
	r := wire.Read(content)
	readLeadership(&r)
	r.Uint() // the count
	return GroupTime{Time(r.Uint()), Time(r.Uint())}, r.Err() == nil
}

// Learn takes a hint, and reports whether it is news. If so, all that was sent to the group and has not
// been answered may be lost.
func (l *Leadership) Learn(hint Leadership) bool {
	news := hint.Known && (!l.Known || hint.Term > l.Term)
	if news {
		*l = hint
	}
	return news
}
