package testservice

import (
	"errors"
	"strconv"
	"strings"
)

// The kinds of entry in a ledger.
const (
	Ran      = "ran"      // a call ran. Detail: the client's attempt, if a client made it
	Sent     = "sent"     // a call to Peer was accepted. Detail: its method
	Refused  = "refused"  // a call to Peer was refused
	Replied  = "replied"  // the outcome of a sent call. Detail: the callee's receipt
	Rejected = "rejected" // likewise. Detail: the reason
	NoReply  = "noreply"  // likewise
	Lost     = "lost"     // likewise
	Set      = "set"      // a timer was set. Detail: its time
	Fired    = "fired"    // a timer fired
)

// An Entry is one line of a ledger. Positions count from 1.
type Entry struct {
	Kind, ID, Peer string
	Time           int64
	Nonce          uint64 // differs if the same call runs in another history
	Detail         string
}

func (e Entry) String() string {
	return e.Kind + " " + e.ID + " " + e.Peer + " " + strconv.FormatInt(e.Time, 10) + " " +
		strconv.FormatUint(e.Nonce, 16) + " " + e.Detail
}

// ParseEntry undoes String.
func ParseEntry(line string) (Entry, error) {
	f := strings.SplitN(line, " ", 6)
	if len(f) != 6 {
		return Entry{}, errors.New("not an entry: " + line)
	}
	at, badTime := strconv.ParseInt(f[3], 10, 64)
	nonce, badNonce := strconv.ParseUint(f[4], 16, 64)
	return Entry{f[0], f[1], f[2], at, nonce, f[5]}, errors.Join(badTime, badNonce)
}

// A Receipt names a ledger's whole history up to a position.
type Receipt struct {
	Position int
	Chain    uint64
}

// After returns the receipt of the ledger with one more entry.
func (r Receipt) After(e Entry) Receipt {
	chain := r.Chain
	for _, b := range []byte(e.String()) {
		chain = (chain^uint64(b))*0x100000001b3 + chain>>47
	}
	return Receipt{r.Position + 1, chain}
}

func (r Receipt) String() string {
	return strconv.Itoa(r.Position) + ":" + strconv.FormatUint(r.Chain, 16)
}

// ParseReceipt undoes String.
func ParseReceipt(s string) (Receipt, error) {
	first, second, _ := strings.Cut(s, ":")
	position, badPosition := strconv.Atoi(first)
	chain, badChain := strconv.ParseUint(second, 16, 64)
	return Receipt{position, chain}, errors.Join(badPosition, badChain)
}
