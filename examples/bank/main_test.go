package main

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"

	"meridian/sdk/sdktest"
)

// banks returns two banks, at each of which ann and bob have 100.
func banks() *sdktest.Grid {
	grid := sdktest.New()
	for _, bank := range []string{"east", "west"} {
		grid.Deploy(bank, service)
		grid.Call(bank, "deposit", "ann 100")
		grid.Call(bank, "deposit", "bob 100")
	}
	return grid
}

func TestTransfer(t *testing.T) {
	grid := banks()
	for _, step := range []struct{ bank, method, body, want string }{
		{"east", "transfer", "ann 30 west bob", "sent"},
		{"east", "transfer", "ann 5 east bob", "sent"},
		{"east", "transfer", "ann 10 west eve", "refunded: no such account"},
		{"east", "transfer", "ann 10 north bob", "unknown address"},
		{"east", "transfer", "ann 66 west bob", "not enough money"},
		{"east", "transfer", "ann 1", "expected 4 words"},
		{"east", "settle", "ann 1000 1", "unknown method settle"},
		{"east", "balance", "ann", "65"},
		{"west", "balance", "bob", "130"},
		{"east", "total", "", "170"},
	} {
		got, err := grid.Call(step.bank, step.method, step.body)
		if err != nil {
			got = err.Error()
		}
		if got != step.want {
			t.Errorf("%s %s: got %q, want %q", step.method, step.body, got, step.want)
		}
	}
}

func TestMoneyIsConserved(t *testing.T) {
	grid, random := banks(), rand.New(rand.NewPCG(1, 2))
	grid.MaxUnanswered = 3
	pick := func(words ...string) string { return words[random.IntN(len(words))] }
	for range 100 {
		for range 10 {
			grid.Start(pick("east", "west"), "transfer", fmt.Sprintf("%s %d %s %s",
				pick("ann", "bob"), random.IntN(60), pick("east", "west", "north"), pick("ann", "bob", "eve")))
		}
		sum := 0
		grid.Run()
		for _, bank := range []string{"east", "west"} {
			reply, _ := grid.Call(bank, "total", "")
			n, _ := strconv.Atoi(reply)
			sum += n
		}
		if sum != 400 || grid.Failures != nil {
			t.Fatalf("the banks hold %d; failures: %v", sum, grid.Failures)
		}
	}
}
