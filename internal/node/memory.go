package node

import (
	"context"
	"fmt"

	"meridian/internal/node/memorypage"
	"meridian/internal/replica"
)

// recall takes the memory that the last program handed over, or else that which the last process left on this machine.
func (k *keeper) recall() {
	page, left, err := memorypage.Open(string(k.folder), fmt.Sprint(k.self.ID(), homeInfix, k.self.Generation))
	if err != nil {
		k.warnOfNoPage(err)
	}
	go memorypage.Sweep() // it may wait for another node's disk
	if k.page = page; len(k.inherited.Memory) > 0 {
		left = k.inherited.Memory
	}
	k.memory = replica.DecodeMemory(left)
	k.remember(k.memory)
}

// remember is called by the replica, and between its lives.
func (k *keeper) remember(m replica.Memory) {
	if k.page == nil {
		return
	}
	if err := k.page.Write(m.Encode()); err != nil {
		k.warnOfNoPage(err)
	}
}

func (k *keeper) warnOfNoPage(err error) {
	k.log.Warn("can't keep a page in the machine's memory, so a restart of this process will count as a power cut", "error", err)
}

// bequeath leaves the memory to the next program or process, once the replica is closed.
func (k *keeper) bequeath(ctx context.Context) {
	k.handover.Memory = k.memory.Encode()
	if successorOf(ctx) != nil { // it may be a build that would not keep the page current
		k.remember(replica.Memory{})
	}
	if k.page != nil {
		_ = k.page.Close() // all has been written
	}
}
