// Chatty prints, and fails in every way that a log shows.
package main

import (
	"errors"
	"fmt"
	"log"
	"strings"
	"time"

	"meridian/sdk"
)

func init() {
	sdk.Serve(sdk.Service{
		Calls: sdk.Calls{
			"say":    does(func(_ *sdk.Context, body string) { fmt.Println("said", body) }),
			"markup": does(func(*sdk.Context, string) { fmt.Print("\x1b[2J\r\u009b\u202e\xff<img src=x> é") }),
			"flood":  does(func(*sdk.Context, string) { fmt.Print(strings.Repeat("a line of a flood\n", 1000)) }),
			"panic":  does(func(*sdk.Context, string) { log.Println("a private note"); explode() }),
			"fatal":  does(func(*sdk.Context, string) { log.Println("a private note"); log.Fatal("giving up") }),
			"spin":   does(func(*sdk.Context, string) { spin() }),
			"send":   does(func(c *sdk.Context, to string) { c.Send(to, "refnud", nil) }),
			"arm":    does(func(c *sdk.Context, method string) { c.SetTimer(method, c.Now(), method, nil) }),
			"ask":    does(func(c *sdk.Context, method string) { c.Call(c.Self(), method, nil, "heard", []byte("why")) }),
			"wait":   does(func(c *sdk.Context, _ string) { c.DeferUntil(c.Now()+int64(time.Hour), "give up", nil) }),
			"fill": does(func(c *sdk.Context, prefix string) {
				for i := range 250 {
					c.Put(fmt.Sprintf("%s%03d", prefix, i), []byte("\x1b"+strings.Repeat("v", 99)))
				}
			}),
		},
		Timers: sdk.Timers{
			"refuse": func(*sdk.Context, []byte) error { return errors.New("not today") },
			"crash":  func(*sdk.Context, []byte) error { panic("\x1b[31mred") },
		},
		Outcomes: sdk.Outcomes{"heard": func(*sdk.Context, sdk.Outcome) error { return errors.New("not listening") }},
	})
}

func main() {}

func does(f func(*sdk.Context, string)) func(*sdk.Context, []byte) ([]byte, error) {
	return func(c *sdk.Context, body []byte) ([]byte, error) {
		f(c, string(body))
		return nil, nil
	}
}

//go:noinline
func explode() { panic("the real cause") }

//go:noinline
func spin() {
	for i := 1; i != 0; i++ {
	}
}
