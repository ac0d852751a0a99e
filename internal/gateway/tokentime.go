package gateway

import (
	"context"
	"errors"
	"time"

	"meridian/internal/identity/token"
)

// Tokens are judged by the time that the groups agree on, since this gateway's own clock may be wrong. A gateway that has heard no
// leader since it started has no such time. It then serves only the operators, who may have to bring the leaders back.

// firstTimeWait is for how long after a gateway's start requests wait for a leader to tell the time.
const firstTimeWait = 2 * time.Second

var errNoTime = errors.New("this gateway has yet to hear the time from a group's leader, and so can't tell whether the token has expired")

func (g *Gateway) knowsTime() bool {
	select {
	case <-g.cfg.Router.AgreedTimeKnown():
		return true
	default:
		return false
	}
}

// authenticate returns the bearer of a request's token. A gateway that has just started first gives the grid some time to be heard.
func (g *Gateway) authenticate(ctx context.Context, authorization string) (*bearer, error) {
	if !g.knowsTime() {
		select {
		case <-g.cfg.Router.AgreedTimeKnown():
		case <-ctx.Done():
		case <-time.After(time.Until(g.began.Add(firstTimeWait))):
		}
	}
	b, err := g.checkInTime(authorization)
	if errors.Is(err, errNoList) {
		g.bearers.revoked.await(ctx)
		b, err = g.checkInTime(authorization)
	}
	return b, err
}

func (g *Gateway) checkInTime(authorization string) (*bearer, error) {
	agreed := g.knowsTime()
	b, err := g.bearers.check(authorization, g.cfg.Router.AgreedNow())
	if !agreed && (err == token.ErrExpired || err == nil && (b.Tenant != "" || !b.Role.Allows(token.View))) {
		return nil, errNoTime
	}
	return b, err
}
