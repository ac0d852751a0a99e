// Crier publishes what it is told to, on the topic "news".
package main

import (
	"errors"
	"strconv"

	"meridian/sdk"
)

func init() {
	sdk.Serve(sdk.Service{
		Calls: sdk.Calls{
			"say":   say,
			"count": count,
			"on":    func(c *sdk.Context, topic []byte) ([]byte, error) { return nil, c.Publish(string(topic), topic) },
			"fail": func(c *sdk.Context, body []byte) ([]byte, error) {
				return nil, errors.Join(c.Publish("news", body), errors.New("as asked"))
			},
			"flood": func(c *sdk.Context, _ []byte) ([]byte, error) {
				for body, i := make([]byte, 2000), 0; i < 500; i++ {
					c.Publish("news", body)
				}
				return nil, nil
			},
			"destroy": func(c *sdk.Context, _ []byte) ([]byte, error) { c.Destroy(); return nil, nil },
			"keys":    keys,
		},
		Queries: sdk.Queries{"say": say, "keys": keys},
	})
}

func main() {}

func say(c *sdk.Context, body []byte) ([]byte, error) { return nil, c.Publish("news", body) }

// count publishes how often it has been called.
func count(c *sdk.Context, _ []byte) ([]byte, error) {
	stored, _ := c.Get("count")
	n, _ := strconv.Atoi(string(stored))
	next := []byte(strconv.Itoa(n + 1))
	c.Put("count", next)
	return next, c.Publish("news", next)
}

func keys(c *sdk.Context, _ []byte) (all []byte, _ error) {
	for key := range c.Scan("", "") {
		all = append(append(all, key...), ';')
	}
	return all, nil
}
