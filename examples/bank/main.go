// Bank is a service that keeps accounts, and moves money to other banks on any group.
//
//	deposit   ACCOUNT AMOUNT               opens the account if need be; replies with its balance
//	balance   ACCOUNT
//	transfer  ACCOUNT AMOUNT BANK ACCOUNT  replies "sent", or "refunded: " or "unknown: " and why
//	total                                  replies with the sum of all balances
//
// A transfer needs no locks, retries or identifiers. The debit and the call are
// one atomic step, the call runs at most once, and its one outcome says whether
// it did. So money is always in an account or in exactly one unanswered call.
//
// It is an example, and lets anyone deposit.
package main

import (
	"errors"
	"strconv"
	"strings"

	"meridian/sdk"
)

var service = sdk.Service{
	Calls:    sdk.Calls{"deposit": deposit, "balance": balance, "transfer": transfer, "total": total, "credit": credit},
	Outcomes: sdk.Outcomes{"settle": settle},
}

func init() { sdk.Serve(service) }
func main() {}

// maxBalance leaves room above it for any number of refunds, which must never fail.
const maxBalance = 1_000_000_000_000

var (
	errNoAccount = errors.New("no such account")
	errFunds     = errors.New("not enough money")
	errFull      = errors.New("the account is full")
)

func deposit(c *sdk.Context, body []byte) ([]byte, error) {
	account, amount, _, err := parse(body, 0)
	if err != nil {
		return nil, err
	}
	old, _ := load(c, account)
	if old+amount > maxBalance {
		return nil, errFull
	}
	return store(c, account, old+amount), nil
}

// credit is the deposit that another bank makes. It opens no account.
func credit(c *sdk.Context, body []byte) ([]byte, error) {
	account, _, _ := strings.Cut(string(body), " ")
	if _, ok := load(c, account); !ok {
		return nil, errNoAccount
	}
	return deposit(c, body)
}

func balance(c *sdk.Context, account []byte) ([]byte, error) {
	if amount, ok := c.Get(string(account)); ok {
		return amount, nil
	}
	return nil, errNoAccount
}

func total(c *sdk.Context, _ []byte) ([]byte, error) {
	var sum int64
	for _, value := range c.Scan("", "") {
		amount, _ := strconv.ParseInt(string(value), 10, 64)
		sum += amount
	}
	return strconv.AppendInt(nil, sum, 10), nil
}

func transfer(c *sdk.Context, body []byte) ([]byte, error) {
	account, amount, to, err := parse(body, 2)
	if err != nil {
		return nil, err
	}
	old, _ := load(c, account)
	if old < amount {
		return nil, errFunds
	}
	store(c, account, old-amount)
	sum := " " + strconv.FormatInt(amount, 10)
	note := account + sum + " " + strconv.FormatUint(uint64(c.Defer()), 10)
	// If the call is refused, returning its error undoes the debit.
	return nil, c.Call(to[0], "credit", []byte(to[1]+sum), "settle", []byte(note))
}

// settle takes the outcome of a credit. Only a reject says that it didn't happen.
func settle(c *sdk.Context, o sdk.Outcome) error {
	account, amount, rest, _ := parse(o.Context, 1)
	ticket, _ := strconv.ParseUint(rest[0], 10, 64)
	reply := "sent"
	if o.Status == sdk.Rejected {
		old, _ := load(c, account)
		store(c, account, old+amount)
		reply = "refunded: " + string(o.Body)
	} else if o.Status == sdk.Lost {
		reply = "unknown: " + string(o.Body) // only the other bank's books can tell
	}
	// It may be too late to reply. Returning that error would undo the refund.
	_ = c.ReplyTo(sdk.Ticket(ticket), []byte(reply))
	return nil
}

// parse reads an account, an amount and so many more words.
func parse(body []byte, more int) (account string, amount int64, rest []string, err error) {
	words := strings.Split(string(body), " ")
	if len(words) != 2+more {
		return "", 0, nil, errors.New("expected " + strconv.Itoa(2+more) + " words")
	}
	amount, err = strconv.ParseInt(words[1], 10, 64)
	if err != nil || amount <= 0 || amount > maxBalance {
		return "", 0, nil, errors.New("the amount must be a number from 1 to " + strconv.Itoa(maxBalance))
	}
	return words[0], amount, words[2:], nil
}

func load(c *sdk.Context, account string) (amount int64, ok bool) {
	value, ok := c.Get(account)
	amount, _ = strconv.ParseInt(string(value), 10, 64)
	return amount, ok
}

func store(c *sdk.Context, account string, amount int64) []byte {
	value := strconv.AppendInt(c.Buffer(20), amount, 10)
	c.Put(account, value)
	return value
}
