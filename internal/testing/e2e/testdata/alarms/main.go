// Alarms sets timers a tenth of a second apart, and counts how often each fires.
package main

import (
	"strconv"

	"meridian/sdk"
)

func init() {
	sdk.Serve(sdk.Service{Calls: sdk.Calls{"set": set, "report": report}, Timers: sdk.Timers{"ring": ring}})
}
func main() {}

func set(c *sdk.Context, body []byte) ([]byte, error) {
	n, err := strconv.Atoi(string(body))
	for i := range n {
		name := strconv.Itoa(i)
		c.SetTimer(name, c.Now()+int64(i)*100_000_000, "ring", []byte(name))
	}
	return nil, err
}

func ring(c *sdk.Context, name []byte) error {
	times, _ := c.Get(string(name))
	c.Put(string(name), append(times, '|'))
	return nil
}

func report(c *sdk.Context, _ []byte) ([]byte, error) {
	fired, again := 0, 0
	for _, times := range c.Scan("", "") {
		fired, again = fired+1, again+len(times)-1
	}
	return []byte(strconv.Itoa(fired) + " fired, " + strconv.Itoa(again) + " again"), nil
}
