// Fetcher sends the request that a call describes, as "ID URL", then any of the words once, quick and secret.
package main

import (
	"strconv"
	"strings"

	"meridian/sdk"
)

func init() {
	sdk.Serve(sdk.Service{
		Calls:    sdk.Calls{"start": start, "wait": wait, "list": list},
		Outcomes: sdk.Outcomes{"started": started, "waited": waited},
	})
}

func main() {}

func request(body []byte) (r sdk.Request) {
	words := strings.Fields(string(body))
	r = sdk.Request{Method: "POST", URL: words[1], Body: []byte(words[0])}
	for _, word := range words[2:] {
		switch word {
		case "once":
			r.AtMostOnce = true
		case "large":
			r.Body = append(r.Body, make([]byte, 1<<20-100-len(r.Body))...) // the server repeats it, with a few words
		case "quick":
			r.Timeout = 1e9
		case "secret":
			r.Headers, r.Secrets = map[string]string{"Plain": "text"}, map[string]string{"Authorization": "key"}
		}
	}
	return r
}

func describe(c *sdk.Context, o sdk.Outcome) []byte {
	r := c.Response()
	status := [...]string{"replied", "rejected", "no_reply", "lost"}[o.Status]
	return []byte(status + " " + strconv.Itoa(r.Code) + " " + r.Headers["note"] + " " + string(o.Body[:min(len(o.Body), 200)]))
}

// wait replies with the outcome.
func wait(c *sdk.Context, body []byte) ([]byte, error) {
	return nil, c.Fetch(request(body), "waited", strconv.AppendUint(nil, uint64(c.Defer()), 10))
}

func waited(c *sdk.Context, o sdk.Outcome) error {
	ticket, _ := strconv.ParseUint(string(o.Context), 10, 64)
	return c.ReplyTo(sdk.Ticket(ticket), describe(c, o))
}

// start replies at once. list has a line for each of its outcomes.
func start(c *sdk.Context, body []byte) ([]byte, error) {
	return nil, c.Fetch(request(body), "started", []byte(strings.Fields(string(body))[0]))
}

func started(c *sdk.Context, o sdk.Outcome) error {
	earlier, _ := c.Get(string(o.Context))
	c.Put(string(o.Context), []byte(string(earlier)+string(o.Context)+" "+string(describe(c, o))+"\n"))
	return nil
}

func list(c *sdk.Context, _ []byte) (lines []byte, _ error) {
	for _, value := range c.Scan("", "") {
		lines = append(lines, value...)
	}
	return lines, nil
}
