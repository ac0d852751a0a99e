package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"sync"

	"meridian/client"
)

func Example() {
	ctx := context.Background()
	c, err := client.Dial(ctx, client.Config{Gateways: []string{"http://127.0.0.1:7100"}, Token: os.Getenv("MERIDIAN_TOKEN")})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	switch reply, err := c.Call(ctx, "counter", "add", []byte("5")); {
	case err == nil:
		fmt.Printf("the total is %s\n", reply.Body)
	case errors.Is(err, client.ErrOutcomeUnknown):
		fmt.Println("5 may have been added:", err)
	default:
		fmt.Println("nothing was added:", err)
	}

	// These are all in flight together, and run in this order.
	var pending sync.WaitGroup
	session := c.NewSession()
	for i := range 1000 {
		pending.Add(1)
		session.Go("counter", "add", fmt.Append(nil, i), func(_ client.Reply, err error) {
			if err != nil {
				log.Print(err)
			}
			pending.Done()
		})
	}
	pending.Wait()
}
