// Room is one room of the chat. As a class, it gives every name a room, which exists from its first message.
package main

import (
	"errors"
	"unicode/utf8"

	"meridian/sdk"
)

var service = sdk.Service{Calls: sdk.Calls{"post": post}}

func init() { sdk.Serve(service) }
func main() {}

// post publishes a message, behind a line with its author. That is the subject of the caller's token, which no caller can choose.
// The room stores nothing else: its topic keeps the latest messages for those who come later.
func post(c *sdk.Context, text []byte) ([]byte, error) {
	if len(text) == 0 || len(text) > 2000 || !utf8.Valid(text) {
		return nil, errors.New("a message is text of 1 to 2,000 bytes")
	}
	return nil, c.Publish("messages", append([]byte(c.CallerSubject()+"\n"), text...))
}
