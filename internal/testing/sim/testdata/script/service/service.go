// Package service does what a script tells it. ../script.rs is the same in Rust.
package service

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"meridian/sdk"
)

// Script runs the body of each call to "run". Steps are separated by ";". What follows a step's ":" is a script for a later
// handler, whose steps are separated by ",", and so on with "/".
var Script = sdk.Service{
	Calls: sdk.Calls{
		"run": func(c *sdk.Context, script []byte) ([]byte, error) { return []byte("done"), run(c, script) },
		"log": func(c *sdk.Context, _ []byte) ([]byte, error) { log, _ := c.Get("log"); return log, nil },
	},
	Timers: sdk.Timers{"run": run},
	Timeouts: sdk.Timeouts{
		"run": func(c *sdk.Context, _ sdk.Ticket, script []byte) ([]byte, error) {
			return []byte("late"), run(c, script)
		},
		"huge": func(*sdk.Context, sdk.Ticket, []byte) ([]byte, error) { return make([]byte, 1<<20+1), nil },
	},
	Outcomes: sdk.Outcomes{
		"run": func(c *sdk.Context, o sdk.Outcome) error {
			note(c, fmt.Sprintf("%d(%s)", o.Status, given(o.Body)))
			return run(c, o.Context)
		},
		"pass on": func(_ *sdk.Context, o sdk.Outcome) error { return errors.New(string(o.Body)) },
	},
}

var unnest = strings.NewReplacer(",", ";", "/", ",")

func given(b []byte) []byte {
	if b == nil {
		panic("the handler was given nil")
	}
	return b
}

func note(c *sdk.Context, text string) {
	log, _ := c.Get("log")
	c.Put("log", fmt.Appendf(log, "%s ", text))
}

func run(c *sdk.Context, script []byte) error {
	if time.Now().UnixNano() != c.Now() {
		panic("there are two clocks")
	}
	for step := range strings.SplitSeq(string(given(script)), ";") {
		head, rest, _ := strings.Cut(step, ":")
		words, later := append(strings.Fields(head), "", "", ""), append([]byte(nil), unnest.Replace(rest)...)
		name := words[1]
		n, _ := strconv.Atoi(words[1])
		m, _ := strconv.Atoi(words[2])
		at := c.Now() + int64(m)*int64(time.Second)
		var err error
		switch words[0] {
		case "note":
			note(c, name)
		case "fail":
			err = errors.New(strings.Repeat("€", n))
		case "put":
			value := append([]byte(nil), make([]byte, m)...)
			for i := range n {
				c.Put(strconv.Itoa(i), value)
			}
		case "delete":
			for i := range n {
				c.Delete(strconv.Itoa(i))
			}
		case "get":
			for i := range n {
				value, _ := c.Get(strconv.Itoa(i))
				m += len(given(value))
			}
			note(c, strconv.Itoa(m))
		case "scan":
			for _, value := range c.Scan("", "a") {
				m += len(given(value))
			}
			note(c, strconv.Itoa(m))
		case "timer":
			c.SetTimer(name, at, "run", later)
		case "again": // until the log has m bytes
			if log, _ := c.Get("log"); len(log) < m {
				c.SetTimer(name, 0, "run", script)
			}
		case "timers":
			for i := n; i < m; i++ {
				c.SetTimer(strconv.Itoa(i), c.Now()+int64(time.Hour), "run", nil)
			}
		case "cancel":
			for i := range n {
				c.CancelTimer(strconv.Itoa(i))
			}
		case "call":
			err = c.Call(c.Self(), name, later, "run", nil)
		case "ask": // and run the later script with the outcome, which takes m seconds
			err = c.Call(c.Self(), "run", fmt.Appendf(nil, "until run %d", m), "run", later)
		case "send":
			for body := make([]byte, m); n > 0 && err == nil; n-- {
				err = c.Send(c.Self(), "log", body)
			}
		case "defer":
			c.Put("ticket", fmt.Append(nil, c.Defer()))
		case "until":
			c.DeferUntil(at, name, later)
		case "reply":
			stored, _ := c.Get("ticket")
			ticket, _ := strconv.Atoi(string(stored))
			err = c.ReplyTo(sdk.Ticket(ticket), []byte(name))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
