// Shop runs the example: a local grid with ./cart and ./stock, and a payment server that the carts' checkouts call.
//
//	go run ./examples/shop
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/signal"
	"strings"
	"sync"

	"meridian/examples/local"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	if err := run(ctx, os.Stdout); err != nil {
		fmt.Fprintln(os.Stderr, "shop:", err)
		os.Exit(1)
	}
}

// A payments server charges once for each Idempotency-Key. It declines the customer mallory. And it hangs up after each new charge,
// as if the network had failed, so that every order is sent twice.
type payments struct {
	key      string
	out      io.Writer
	mu       sync.Mutex
	receipts map[string]int
}

func (p *payments) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	p.mu.Lock()
	defer p.mu.Unlock()
	order, _ := io.ReadAll(r.Body)
	switch id := r.Header.Get("Idempotency-Key"); {
	case r.Header.Get("Authorization") != p.key:
		w.WriteHeader(http.StatusUnauthorized)
	case strings.HasPrefix(string(order), "mallory:"):
		w.WriteHeader(http.StatusPaymentRequired)
		fmt.Fprint(w, "the card is declined")
	case p.receipts[id] == 0:
		p.receipts[id] = len(p.receipts) + 1
		fmt.Fprintf(p.out, "  (the payment server charges for %q, and hangs up)\n", order)
		panic(http.ErrAbortHandler)
	default:
		fmt.Fprint(w, "receipt ", p.receipts[id])
	}
}

func run(ctx context.Context, out io.Writer) (err error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	host, key := listener.Addr().String(), "Bearer "+rand.Text()
	server := &http.Server{Handler: &payments{key: key, out: out, receipts: map[string]int{}}}
	go server.Serve(listener)
	defer server.Close()

	g, err := local.Up(ctx, out, "--groups 1 --replicas 3")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, g.Close()) }()
	if err := errors.Join(
		g.Build(ctx, "stock.wasm", "meridian/examples/shop/stock"),
		g.Build(ctx, "cart.wasm", "meridian/examples/shop/cart", "-ldflags=-X main.payments=http://"+host+"/charges"),
		g.Run(ctx, "egress allow "+host),
		g.Pipe(ctx, "secret set payments --for "+host, key),
	); err != nil {
		return err
	}
	return g.Run(ctx,
		"deploy stock.wasm --class stock --partitions 8",
		"deploy cart.wasm --class cart --partitions 8",
		"call stock@tea add 3",
		"call cart@alice add tea",
		"call cart@alice add tea",
		"call cart@alice checkout",
		"call cart@mallory add tea",
		"call cart@mallory checkout",
	)
}
