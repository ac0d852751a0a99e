// Subscriptions is an honest service. Each subscription has a timer, which renews it every two seconds. Each payment is
// a call to another service, whose outcome is recorded, with a timer for the next reminder.
package main

import (
	"fmt"
	"strconv"
	"time"

	"meridian/sdk"
)

const period = int64(2 * time.Second)

func init() {
	sdk.Serve(sdk.Service{
		Calls:    sdk.Calls{"subscribe": subscribe, "active": active, "pay": pay, "payments": payments},
		Timers:   sdk.Timers{"renew": renew},
		Outcomes: sdk.Outcomes{"paid": paid},
	})
}
func main() {}

func subscribe(c *sdk.Context, name []byte) ([]byte, error) { return nil, renew(c, name) }

func renew(c *sdk.Context, name []byte) error {
	c.Put("renewed/"+string(name), strconv.AppendInt(nil, c.Now(), 10))
	c.SetTimer(string(name), c.Now()+period, "renew", name)
	return nil
}

// active counts the subscriptions that were renewed in the last two periods.
func active(c *sdk.Context, _ []byte) ([]byte, error) {
	n := 0
	for _, value := range c.Scan("renewed/", "renewed0") {
		if at, _ := strconv.ParseInt(string(value), 10, 64); c.Now()-at < 2*period {
			n++
		}
	}
	return fmt.Append(nil, n), nil
}

func pay(c *sdk.Context, name []byte) ([]byte, error) {
	return nil, c.Call("far", "count", nil, "paid", name)
}

func paid(c *sdk.Context, o sdk.Outcome) error {
	c.Put("paid/"+string(o.Context), o.Body)
	c.SetTimer("remind/"+string(o.Context), c.Now()+int64(time.Hour), "renew", make([]byte, 200))
	return nil
}

func payments(c *sdk.Context, _ []byte) ([]byte, error) {
	n := 0
	for range c.Scan("paid/", "paid0") {
		n++
	}
	return fmt.Append(nil, n), nil
}
