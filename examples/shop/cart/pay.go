package main

import (
	"errors"
	"strconv"
	"time"

	"meridian/sdk"
)

// payments is the URL at which an order is charged. ../main.go sets it when it builds the cart. With none, customers pay on delivery.
var payments string

const (
	order   = "order"   // has the id of the order that is being paid for
	doubted = "doubted" // is there if an earlier request for that order may have charged the card

	askAgain = 10 * time.Second
)

var errPaying = errors.New("the cart is being paid for")

// pay replies when the payment's server has.
func pay(c *sdk.Context) error {
	c.Put(order, []byte(c.Key()+"-"+strconv.FormatInt(c.Now(), 10)))
	return charge(c, strconv.AppendUint(nil, uint64(c.Defer()), 10))
}

// charge has the order's id as its key, so that the server charges once even if the cart has to ask again.
func charge(c *sdk.Context, ticket []byte) error {
	id, _ := c.Get(order)
	goods, _ := list(c, nil)
	return c.Fetch(sdk.Request{
		Method: "POST", URL: payments, Body: []byte(c.Key() + ": " + string(goods)),
		Headers: map[string]string{"Idempotency-Key": string(id)}, Secrets: map[string]string{"Authorization": "payments"},
	}, "paid", ticket)
}

func paid(c *sdk.Context, o sdk.Outcome) error {
	_, mayBeCharged := c.Get(doubted)
	reply := "not paid: " + string(o.Body)
	switch code := c.Response().Code; {
	case code/100 == 2:
		reply = string(sell(c)) + ", " + string(o.Body)
	case code == 402, !mayBeCharged && (o.Status == sdk.Rejected || code/100 == 4):
		c.Delete(order)
		c.Delete(doubted)
	default:
		reply = "the payment has yet to be confirmed"
		c.Put(doubted, nil)
		c.SetTimer("charge", c.Now()+int64(askAgain), "charge", nil)
	}
	return answer(c, o.Context, []byte(reply))
}
