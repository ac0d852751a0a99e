// Cart is a class with an instance for each customer of a shop. ../stock has one for each product.
package main

import (
	"errors"
	"strconv"
	"strings"
	"time"

	"meridian/sdk"
)

var service = sdk.Service{
	Calls:    sdk.Calls{"add": add, "list": list, "checkout": checkout},
	Queries:  sdk.Queries{"list": list},
	Outcomes: sdk.Outcomes{"reserved": reserved, "paid": paid},
	Timers:   sdk.Timers{"abandon": abandon, "charge": charge},
}

func init() { sdk.Serve(service) }
func main() {}

const (
	items, itemsEnd = "item/", "item0" // the range of keys that have the products' counts
	reserving       = "reserving"      // counts the calls to the stock that have no outcome yet

	keptFor = 30 * 24 * time.Hour // after its last change
)

// add takes the name of a product. It replies once the stock has reserved one, or has none.
func add(c *sdk.Context, product []byte) ([]byte, error) {
	if _, paying := c.Get(order); paying {
		return nil, errPaying
	}
	count(c, reserving, +1)
	context := strconv.AppendUint(nil, uint64(c.Defer()), 10)
	return nil, c.Call("stock@"+string(product), "take", nil, "reserved", context)
}

func reserved(c *sdk.Context, o sdk.Outcome) error {
	count(c, reserving, -1)
	reply := o.Body
	if product := strings.TrimPrefix(c.Caller(), "stock@"); o.Status == sdk.Replied {
		reply = []byte(strconv.Itoa(count(c, items+product, +1)) + " " + product)
		c.SetTimer("abandon", c.Now()+int64(keptFor), "abandon", nil)
	}
	return answer(c, o.Context, reply)
}

// answer gives a reply that was deferred. If the customer has left, the handler's writes still count.
func answer(c *sdk.Context, context, reply []byte) error {
	ticket, _ := strconv.ParseUint(string(context), 10, 64)
	if err := c.ReplyTo(sdk.Ticket(ticket), reply); err != sdk.ErrNoTicket {
		return err
	}
	return nil
}

// list replies with a line such as "2 tea, 1 milk".
func list(c *sdk.Context, _ []byte) ([]byte, error) {
	var lines []string
	for key, n := range c.Scan(items, itemsEnd) {
		lines = append(lines, string(n)+" "+key[len(items):])
	}
	if len(lines) == 0 {
		return []byte("empty"), nil
	}
	return []byte(strings.Join(lines, ", ")), nil
}

// checkout ends the cart, once it is paid for. The customer's next call begins another.
func checkout(c *sdk.Context, _ []byte) ([]byte, error) {
	if _, busy := c.Get(reserving); busy { // Destroy would drop those outcomes
		return nil, errors.New("a product is still being reserved")
	}
	if _, paying := c.Get(order); paying {
		return nil, errPaying
	}
	if payments != "" {
		return nil, pay(c)
	}
	return sell(c), nil
}

func sell(c *sdk.Context) (reply []byte) {
	bought, _ := list(c, nil)
	c.Destroy()
	return []byte(c.Key() + " bought: " + string(bought))
}

// abandon gives the products back to the stock.
func abandon(c *sdk.Context, _ []byte) error {
	_, paying := c.Get(order)
	if _, busy := c.Get(reserving); busy || paying {
		c.SetTimer("abandon", c.Now()+int64(keptFor), "abandon", nil)
		return nil
	}
	for key, n := range c.Scan(items, itemsEnd) {
		if err := c.Send("stock@"+key[len(items):], "add", n); err != nil {
			return err
		}
	}
	c.Destroy()
	return nil
}

// count changes the number under a key, and stores no 0.
func count(c *sdk.Context, key string, by int) int {
	stored, _ := c.Get(key)
	n, _ := strconv.Atoi(string(stored))
	if n += by; n == 0 {
		c.Delete(key)
	} else {
		c.Put(key, []byte(strconv.Itoa(n)))
	}
	return n
}
