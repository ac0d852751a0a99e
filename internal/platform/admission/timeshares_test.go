package admission

import (
	"strings"
	"testing"
	"time"
)

func TestHoldersGetEqualTimeAndSaveNoneUp(t *testing.T) {
	var shares TimeShares[rune, rune]
	costs := map[rune]time.Duration{'L': 4, 's': 1}
	// serve has each holder keep one item in the queue.
	serve := func(turns int) string {
		var order strings.Builder
		for range turns {
			key := shares.Pop()
			shares.Charge(costs[key])
			shares.Push(key, key)
			order.WriteRune(key)
		}
		return order.String()
	}
	shares.Push('L', 'L')
	serve(100)
	shares.Push('s', 's')
	if order := serve(15); order != "ssssLssssLssssL" || shares.Len() != 2 {
		t.Errorf("the order is %s, and %d are left", order, shares.Len())
	}
}
