//go:build cgo

package inforce

import (
	"sync"
	"time"
)

const (
	// The writes that a client has in flight: 500 a second, each of which may wait 2 s. More would
	// only queue at the node, where they take a connection each and grow too old.
	window = 1024

	// A full window can pass over two nodes without waiting.
	maxTokens       = 2 * window
	tokensPerSecond = 100
	tokensPerWrite  = 0.1
	// A write that waited for a token and then succeeded shows that the trouble is over, so a
	// backlog drains in a few round trips.
	tokensPerRecovery = 4
)

// retryBudget is a token bucket. Every attempt but a write's first takes a token.
type retryBudget struct {
	mutex    sync.Mutex
	spent    float64
	refilled time.Time
}

func (b *retryBudget) withdraw() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Now()
	b.spent = max(0, b.spent-now.Sub(b.refilled).Seconds()*tokensPerSecond)
	b.refilled = now
	if b.spent+1 > maxTokens {
		return false
	}
	b.spent++
	return true
}

// deposit counts a write that succeeded.
func (b *retryBudget) deposit(waitedForToken bool) {
	tokens := tokensPerWrite
	if waitedForToken {
		tokens = tokensPerRecovery
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.spent = max(0, b.spent-tokens)
}
