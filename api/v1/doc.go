// Package apiv1 holds the messages of Meridian's public API. The .proto files beside it are the
// reference; start at grid.proto. Package apiv1connect has the client.
package apiv1

import (
	"fmt"
	"strings"
)

// KeyHeader holds a key that makes a request safe to send again: see grid.proto.
const KeyHeader = "Idempotency-Key"

// AsOfHeader holds a sequence that keeps a change from undoing a later one: see grid.proto.
const AsOfHeader = "Meridian-As-Of"

// MayUndo is true of the requests that can undo another, and so need an AsOfHeader.
func MayUndo(request any) bool {
	switch q := request.(type) {
	case *PinRequest, *UpgradeRequest, *DeleteRequest, *OrderRequest, *MoveBackRequest,
		*CancelRequest, *SteerRequest, *SetAutopilotRequest, *SetModuleBudgetRequest, *DrainRequest, *RetireGroupRequest,
		*SetAudienceRequest, *SetTenantRequest, *AddUserKeyRequest, *RemoveUserKeyRequest,
		*SetEgressRequest, *SetSecretRequest, *DeleteSecretRequest:
		return true
	case *MeterMethodsRequest:
		return len(q.GetAdd())+len(q.GetRemove()) > 0
	}
	return false
}

// FormatsHeader is on every response of the API, and holds the formats of the gateway's build. Those before 26 send none.
const FormatsHeader = "Meridian-Formats"

// UnreadyHeader is on the responses of a gateway that fails /readyz. Another gateway may do better.
const UnreadyHeader = "Meridian-Unready"

// PassOver, in a request's UnreadyHeader, has such a gateway refuse it unread. The response then has the same.
const PassOver = "pass"

// Ended reports whether a move in this phase will change no more, but for the freeze in its receipt.
func (p Phase) Ended() bool { return p == Phase_PHASE_DONE || p == Phase_PHASE_ABORTED }

// Word returns the phase as operators say it: "copying", for example.
func (p Phase) Word() string { return strings.ToLower(strings.TrimPrefix(p.String(), "PHASE_")) }

// AtRest reports whether a move will get no further by itself: it has ended, or it is staged and ready.
func (m *Move) AtRest() bool { return m.GetPhase().Ended() || m.GetReady() }

// Word is Phase.Word, but "staging" for a staged move that is being copied, and "staged" once it is ready.
func (m *Move) Word() string {
	switch {
	case m.GetReady():
		return "staged"
	case m.GetStaged() && m.Phase == Phase_PHASE_COPYING:
		return "staging"
	}
	return m.GetPhase().Word()
}

// Fullness returns the part of the limit that is held. It can be above 1.
func (u *Usage) Fullness() float64 { return float64(u.GetHeld()) / float64(max(1, u.GetLimit())) }

// Words lists the work as operators say it: "2 timers and 1 unanswered call", for example.
func (u *Unfinished) Words() string {
	var words []string
	add := func(n uint32, one, many string) {
		if n == 1 {
			words = append(words, "1 "+one)
		} else if n > 1 {
			words = append(words, fmt.Sprint(n, " ", many))
		}
	}
	add(u.GetTimers(), "timer", "timers")
	add(u.GetCalls(), "unanswered call", "unanswered calls")
	add(u.GetReplies(), "deferred reply", "deferred replies")
	return strings.Join(words, " and ")
}
