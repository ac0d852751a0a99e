package blackbox

import (
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

// counterModel's input is the amount added, 0 for a get. Its output is the total, or nil if that never came.
var counterModel = porcupine.Model{
	Init: func() any { return int64(0) },
	Step: func(state, input, output any) (bool, any) {
		total := state.(int64) + input.(int64)
		return output == nil || output.(int64) == total, total
	},
}

// counter checks that the example counter behaved as one number in one place. Its last call is the final reading.
func (j *judge) counter(address string) {
	var history []porcupine.Operation
	for _, c := range j.calls[address] {
		amount, _ := strconv.ParseInt(c.Args, 10, 64)
		op := porcupine.Operation{Input: amount, Call: int64(c.sent()), Return: math.MaxInt64}
		switch o := c.outcome(); {
		case o == nil && !c.inDoubt():
			continue
		case o == nil:
		case o.Result == Reject && j.lackedRoom(c):
			continue
		case o.Result != Reply:
			j.broken(NoReject, "a counter gave no reply: %v", c)
			continue
		default:
			total, _ := strconv.ParseInt(o.Body, 10, 64)
			op.Output, op.Return = total, int64(o.Ended)
		}
		history = append(history, op)
	}
	if result := porcupine.CheckOperationsTimeout(counterModel, history, 5*time.Minute); result != porcupine.Ok {
		j.broken(NeverStale, "Porcupine found no order for the %d calls to %s: %s", len(history), address, result)
	}
}

// banks checks that each example bank ends with what its callers were told, and that no money was made or lost.
func (j *judge) banks() {
	want := map[string]int64{}
	unsure := map[string]bool{} // it took part in a transfer whose end no client heard
	var deposits, sum int64
	for address, s := range j.Services {
		if s.Kind != kindBank {
			continue
		}
		if !s.Read {
			return
		}
		sum += s.Total
		for _, c := range j.calls[address] {
			words := strings.Fields(c.Args) // ACCOUNT AMOUNT [BANK ACCOUNT]
			amount, _ := strconv.ParseInt(words[1], 10, 64)
			switch o := c.outcome(); {
			case c.Method == "deposit":
				want[address] += amount
				deposits += amount
			case o == nil || o.Result == NoReply:
				unsure[address], unsure[words[2]] = true, true
			case o.Result == Reply && o.Body == "sent":
				want[address] -= amount
				want[words[2]] += amount
			case !strings.Contains(o.Body, "not enough money") && !strings.Contains(o.Body, "no such account") && !j.lackedRoom(c) &&
				!j.retirementExcuses(o.Body, Period{c.sent(), o.Ended}, address, words[2]) && !j.floodExcuses(o, Period{c.sent(), o.Ended}, words[2]):
				j.broken(NoReject, "a transfer failed for no reason of the banks': %v", c)
			}
		}
	}
	if sum != deposits {
		j.broken(OneOutcome, "the banks were given %d, and hold %d", deposits, sum)
	}
	for address, total := range want {
		if got := j.Services[address].Total; got != total && !unsure[address] {
			j.broken(Saved, "%s holds %d, and its replies add up to %d", address, got, total)
		}
	}
}
