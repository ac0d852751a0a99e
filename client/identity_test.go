package client

import (
	"context"
	"testing"
	"time"

	"meridian/internal/identity/token"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outcome"
	"meridian/internal/protocol/pipeline"
)

// renewingDesk has a client with a token for one service. Once that has expired, it is given one for another.
func renewingDesk(t *testing.T, first, second string) (d *desk, expire func(attempt)) {
	sign := func(service string) string {
		secret, err := token.NewKey().Sign(token.Claims{Subject: "alice", Role: token.Call, Service: service, Expires: time.Now()})
		if err != nil {
			t.Fatal(err)
		}
		return secret
	}
	first, second = sign(first), sign(second)
	d = newDesk(t, Config{Token: first, RenewToken: func(context.Context) (string, error) { return second, nil }})
	return d, func(last attempt) {
		d.expired.Store(first)
		last.conn.Close()
	}
}

func TestACallGoesOnWithATokenOfTheSameIdentity(t *testing.T) {
	d, expire := renewingDesk(t, "cart", "")
	d.call("a")
	expire(d.next("a 0/1/0"))
	d.next("a 0/1/0").answer(outcome.Replied)
	d.ended("a")
}

// L4009.
func TestACallIsNotResentUnderAnotherIdentity(t *testing.T) {
	d, expire := renewingDesk(t, "cart@alice", "cart")
	other := func(method string) {
		d.session.Go("other", method, nil, func(_ Reply, err error) { d.note(method, err) })
	}
	other("x")
	d.next("x 0/1/0").answer(outcome.Replied)
	d.ended("x")
	d.call("a")
	expire(d.next("a 0/1/0"))
	d.ended("a outcome unknown timeout")
	d.call("b") // it could overtake a
	d.ended("b refused unavailable")
	other("y")
	d.next("y 1/1/0")

	l := d.session.client.links[0]
	l.lock()
	l.strays[flowKey{d.session, "service"}] -= strayLife
	l.unlock()
	d.call("c")
	d.next("c 1/1/0")
}

func TestACallThatHasBegunUnderAnotherIdentityHoldsUpNoOther(t *testing.T) {
	d, expire := renewingDesk(t, "cart@alice", "cart")
	d.call("a", "b")
	a := d.next("a 0/1/0")
	d.next("b 0/2/0").answer(outcome.Replied)
	d.ended("b")
	expire(a)
	d.ended("a outcome unknown timeout")
	d.call("c")
	d.next("c 1/1/0")
}

// S4107.
func TestACallInDoubtThatIsForbiddenIsWithdrawn(t *testing.T) {
	for answer, ending := range map[*pipeline.Outcome]string{
		{Code: outcome.Rejected, Body: []byte(grid.ReasonDeadline)}: "a refused forbidden",
		{Code: outcome.Replied}: "a", // the earlier token allowed it
	} {
		d, expire := renewingDesk(t, "", "")
		d.call("a")
		expire(d.next("a 0/1/0"))
		d.next("a 0/1/0").answer(outcome.Forbidden)
		withdrawal := d.next("withdrawal 0/1/0")
		if withdrawal.Deadline != pipeline.AwaitedWithdrawal {
			t.Errorf("its deadline is %d", withdrawal.Deadline)
		}
		var batch pipeline.Batch
		answer.Tag = withdrawal.Tag
		batch.AddOutcome(answer)
		batch.Flush(withdrawal.conn)
		d.ended(ending)
		d.call("b")
		d.next("b 0/2/1")
	}
}
