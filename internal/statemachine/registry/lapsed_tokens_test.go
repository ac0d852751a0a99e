package registry

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
	"meridian/internal/statemachine/registry/request"
	"meridian/internal/testing/knownbug"
)

func TestTokensThatExpireAfterAnOutageLeaveRoomForMore(t *testing.T) {
	if knownbug.Open(t, "P1527", `has 1250 tokens`) {
		return
	}
	issueAfterAnOutage(t, false)
}

// P1527.
func TestTokensThatExpireAfterAnOutageThatAGatewayHasTimedLeaveRoomForMore(t *testing.T) {
	issueAfterAnOutage(t, true)
}

func issueAfterAnOutage(t *testing.T, timed bool) {
	h := newTenancy(t)
	const outage = time.Hour
	for _, ahead := range []time.Duration{0, outage} {
		h.observations = &control.Observations{Wall: new(int64(h.now.Add(ahead)))}
		h.apply(nil)
	}
	h.observations = nil
	for made := range 1300 {
		h.now = h.now.Add(time.Second)
		expires := timestamppb.New(time.Unix(0, int64(h.now.Add(outage+time.Second))))
		token := &apiv1.Token{Id: fmt.Sprint(made), Tenant: "zeta", Parent: "unlisted", Expires: expires}
		c := &request.Command{Tenant: "zeta", Subject: "bob", Kind: &request.Command_IssueToken{IssueToken: token}}
		if timed {
			c.SettledWall = int64(h.now.Add(outage))
		}
		must(0, h.do(c, nil))(t)
	}
}
