package sdktest

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"
)

// onItsClock runs a handler so that time.Now gives the grid's time. Only a synctest bubble has a clock that can be
// set. Its time begins where a Grid's does.
func (g *Grid) onItsClock(handler func()) {
	if now := time.Now(); now == now.Round(0) { // it has no monotonic reading: the test has a bubble, and they can't be nested
		g.now = max(g.now, now.UnixNano())
		time.Sleep(time.Until(g.Now()))
		handler()
		return
	}
	// The handler's end is passed on to this goroutine: a return, a panic, or the exit that t.Fatal causes.
	var returned bool
	var cause any
	defer func() {
		deadlock := recover() // which is no fault if the handler has only left a goroutine behind
		switch {
		case returned:
		case cause != nil:
			panic(cause)
		case deadlock != nil:
			panic(deadlock)
		default:
			runtime.Goexit()
		}
	}()
	synctest.Test(new(testing.T), func(*testing.T) {
		time.Sleep(time.Until(g.Now()))
		ended := make(chan struct{})
		go func() {
			defer close(ended)
			defer func() { cause = recover() }()
			handler()
			returned = true
		}()
		<-ended
	})
}
