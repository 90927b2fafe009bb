//go:build cgo

package inforce

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"
)

const (
	probeAfter = 100 * time.Millisecond

	// A probe gets about 150 ms. They are counted in ticks, so that a stall of the client's own, which
	// holds up the probe too, uses only one.
	probeTicks = 10
	tick       = 14 * time.Millisecond

	// An attempt is given this many times its timeout while its node answers other writes. No longer,
	// because its own connection may have broken.
	patience = 4

	// The slowest upload that a node accepts.
	minBytesPerSecond = 64 << 10
)

// liveness tells a silent node from a busy one, for all of a client's writes at once.
//
// A node is silent if it answers neither a write nor a probe, while another node answers a probe.
// If no node does, then the fault is more likely the client's or its network's.
type liveness struct {
	node string
	// others are in the order in which the client would try them.
	others []string
	// probes has connections of its own, on which no probe queues behind writes.
	probes *http.Transport

	mutex                       sync.Mutex
	heardAt, probedAt, silentAt time.Time
	// checked is closed when the check that is under way ends.
	checked chan struct{}
}

// heard notes a reply of any kind.
func (l *liveness) heard() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.heardAt = time.Now()
}

// isSilent says whether the node has been found silent since a request was sent to it.
func (l *liveness) isSilent(sent time.Time) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.silentAt.After(sent) && l.silentAt.After(l.heardAt)
}

// timeLeft is how much longer to wait for a reply. The timeout starts again at every other reply.
func (l *liveness) timeLeft(sent time.Time, timeout time.Duration) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	quietFor := min(time.Since(sent), time.Since(l.heardAt))
	return min(timeout-quietFor, patience*timeout-time.Since(sent))
}

// check starts a check unless one is under way. The channel is closed when it ends.
func (l *liveness) check() <-chan struct{} {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.checked == nil {
		l.checked = make(chan struct{})
		heardAt := l.heardAt
		due := max(time.Until(heardAt.Add(probeAfter)), time.Until(l.probedAt.Add(probeAfter)))
		time.AfterFunc(due, func() { l.probeUnlessHeard(heardAt) })
	}
	return l.checked
}

// followUpload probes once a second while an upload may be under way, since no reply can come before
// its end. It calls answered for each answer, from which the attempt's timeout starts again.
func (l *liveness) followUpload(ctx context.Context, bytes int, timeout time.Duration, answered func()) {
	for seconds := bytes / minBytesPerSecond; seconds > 0 && sleep(ctx, time.Second); seconds-- {
		if l.answersWithin(ctx, l.node, int(timeout/tick)) {
			answered()
		}
	}
}

func (l *liveness) probeUnlessHeard(since time.Time) {
	l.mutex.Lock()
	isQuiet := l.heardAt.Equal(since)
	l.mutex.Unlock()
	isSilent := isQuiet && !l.answers(l.node) && slices.ContainsFunc(l.others, l.answers)

	l.mutex.Lock()
	defer l.mutex.Unlock()
	if isQuiet {
		l.probedAt = time.Now()
	}
	l.silentAt = time.Time{}
	if isSilent && l.heardAt.Equal(since) {
		l.silentAt = l.probedAt
	}
	close(l.checked)
	l.checked = nil
}

func (l *liveness) answers(node string) bool {
	return l.answersWithin(context.Background(), node, probeTicks)
}

func (l *liveness) answersWithin(ctx context.Context, node string, ticks int) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for ticks > 0 && sleep(ctx, tick) {
			ticks--
		}
		cancel()
	}()
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, node+"/healthz", nil)
	if err != nil {
		return false
	}
	response, err := l.probes.RoundTrip(request)
	return err == nil && response.Body.Close() == nil
}
