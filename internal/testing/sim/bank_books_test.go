package sim

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
	"meridian/internal/testing/sim/simdisk"
)

// bankScenario has the example's bank on groups 0 and 1. Ann has 100 at the first, and has sent it all to an account that the
// second doesn't have. The plot begins when the second has rejected that, and lets the first hear so. She must get it back.
func bankScenario(t *testing.T, shape setup, plot func(s *simulation, east *service, hearReject func())) {
	code, engine := bankCode(t)
	scenario(t, shape, func(s *simulation) {
		s.load = engine.Load
		banks := s.create(code, 0, 1)
		s.await(waitLimit, s.operator.pending)
		s.services = nil // they keep no diaries
		east, west := banks[0], banks[1]

		s.atBank(east, "deposit", "ann 100")
		hearReject := s.cutLinks(1, 0)
		transfer := s.call(s.newSession(east), "transfer", fmt.Appendf(nil, "ann 100 %s nobody", west.address), func(*outcome) {})
		s.pass(time.Second)
		plot(s, east, hearReject)
		s.pass(grid.OverdueReply + 10*time.Second)

		told := s.outcomeOf(transfer)
		ann, others := s.atBank(east, "balance", "ann").body, s.atBank(west, "total", "").body
		s.expect(string(ann) == "100", "of her 100, Ann has %s and the other bank has %s; her transfer ended with the status %d, %q", ann, others, told.status, told.body)
	})
}

func (s *simulation) atBank(bank *service, method, body string) *outcome {
	return s.outcomeOf(s.call(s.newSession(bank), method, []byte(body), func(*outcome) {}))
}

func TestABankRefundsWhenNothingElseHappens(t *testing.T) {
	bankScenario(t, calm(2, 3), func(_ *simulation, _ *service, hearReject func()) { hearReject() })
}

// The debit frees two bytes, other customers take them, and the refund needs them again. Only the limit is smaller than usual.
func TestABankThatHasReachedItsLimitOfStoredBytesLosesNoRefund(t *testing.T) {
	refundAtTheLimit(t, false)
}

func TestARefundThatIsKeptMovesWithItsBank(t *testing.T) { refundAtTheLimit(t, true) }

func refundAtTheLimit(t *testing.T, moves bool) {
	shape := calm(2, 3)
	shape.limits = func(l *limits.Set) { l.Host.StoredBytes.Set(4 << 10) }
	bankScenario(t, shape, func(s *simulation, east *service, hearReject func()) {
		s.atBank(east, "deposit", "rich 1000000")
		s.atBank(east, "deposit", "heir 1000000000")
		for n, size := 0, 256; size > 0; n++ {
			if s.atBank(east, "deposit", strings.Repeat("x", size-1)+strconv.FormatInt(int64(n), 36)+" 1").status == grid.Rejected {
				size /= 2
			}
		}
		s.atBank(east, "deposit", "rich 9000000") // takes the last byte, if there is one
		hearReject()
		s.pass(time.Second)
		if moves {
			s.move(east, 1)
		}
		all := s.atBank(east, "balance", "rich").body
		o := s.atBank(east, "transfer", fmt.Sprintf("rich %s %s heir", all, east.address))
		s.expect(string(o.body) == "sent", "no space has been freed: %s", o.body)
	})
}

// Neither the call nor its outcome has been near the group that is retired.
func TestABankWithFullDisksLosesNoRefundWhenAnotherGroupIsRetired(t *testing.T) {
	t.Parallel()
	for _, retire := range []bool{false, true} {
		t.Run(fmt.Sprint("retire=", retire), func(t *testing.T) {
			bankScenario(t, cramped(3, 3), func(s *simulation, _ *service, hearReject func()) {
				for _, m := range s.groups[0].members {
					m.fill(0, 24)
				}
				s.pass(3 * time.Second)
				hearReject()
				s.expectEvent("outcome put off by a full disk")
				if retire {
					s.killGroup(s.groups[2])
					s.retireDead()
					s.groups = s.groups[:2]
					s.pass(3 * time.Second)
				}
				for _, m := range s.groups[0].members {
					m.disk.SetFree(simdisk.Capacity)
				}
			})
		})
	}
}
